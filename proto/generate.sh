#!/bin/sh
# Formats and lints the .proto files, and rewrites the Go beside them. It needs only Go.
set -eu
cd "$(dirname "$0")/.."

buf() { go tool -modfile=tools/buf/go.mod buf "$@"; }
buf format --write proto
buf lint proto
buf generate --template proto/buf.gen.yaml proto
