# tools/release.sh runs GoReleaser with this file. Every time and owner below is fixed, so that one commit and one version of Go
# give the same bytes on any machine.
version: 2
project_name: tso

builds:
  - main: ./cmd/tso
    env: [CGO_ENABLED=0]
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    flags: [-trimpath]
    ldflags: ["-X github.com/ledgerline/tso/internal/base/version.release=v{{ .Version }}"]
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - formats: [tar.gz]
    builds_info: { owner: root, group: root, mode: 0755, mtime: "{{ .CommitDate }}" }
    files:
      - src: "{LICENSE,README.md,CHANGELOG.md}"
        info: { owner: root, group: root, mode: 0644, mtime: "{{ .CommitDate }}" }

checksum:
  name_template: checksums.txt

# CHANGELOG.md is written by hand.
changelog:
  disable: true
