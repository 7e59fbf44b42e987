# From the repository's root:  docker build -f deploy/Dockerfile --build-arg RELEASE="$(git describe --tags --always)" -t tso .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG RELEASE
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/ledgerline/tso/internal/base/version.release=${RELEASE}" -o /out/tso ./cmd/tso && mkdir /out/data

FROM scratch
COPY --from=build /out/tso /tso
COPY --from=build --chown=65532:65532 /out/data /var/lib/tso
# A server remembers its cluster here, with or without a volume.
ENV XDG_STATE_HOME=/var/lib
USER 65532:65532
EXPOSE 7001/tcp 7001/udp 7101/tcp 7101/udp
ENTRYPOINT ["/tso"]
