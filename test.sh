#!/bin/sh
# Checks formatting, runs vet and staticcheck, and runs the tests. It needs only Go.
#
#   ./test.sh                 every test but those that skip under `go test -short`
#   ./test.sh --long          every test; CI runs this
#   ./test.sh -run Merge -v   other arguments go to `go test`
set -eu
cd "$(dirname "$0")"

if [ "${1:-}" = --long ]; then
	shift
else
	set -- -short "$@"
fi

echo "== gofmt"
unformatted=$("$(go env GOROOT)/bin/gofmt" -l .)
if [ -n "$unformatted" ]; then
	echo "run gofmt -w on:" $unformatted >&2
	exit 1
fi

echo "== vet"
go vet ./...
GOOS=linux go vet -C experiments/tcp .
go vet -C test/pdclient ./...
go vet -C test/browser ./...

echo "== staticcheck"
go tool -modfile=tools/staticcheck/go.mod staticcheck ./...

echo "== test"
race=-race
if [ "$(go env CGO_ENABLED)" != 1 ] && [ "$(go env GOOS)" != darwin ]; then
	echo "The race detector needs a C compiler here; testing without it."
	race=
fi
go test $race -count=1 -timeout=15m ./... "$@"

echo "== TiKV's client"
go test -C test/pdclient $race -count=1 ./... "$@"

echo "== the status page, in a browser"
go test -C test/browser -count=1 -v ./... "$@" # Verbose, to say so if it finds no chromium.
