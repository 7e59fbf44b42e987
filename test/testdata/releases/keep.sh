#!/bin/sh
# Keeps what later builds are tested against, in a directory beside this script. Run it last before a release is tagged.
#
#   test/testdata/releases/keep.sh v0.3.0
#
# Never run it again for a release that has been published: a test that fails against that release has found a change
# that lacks its gate.
set -eu
cd "$(dirname "$0")"

case "${1:-}" in
v[0-9]*) ;;
*) echo "usage: $0 vX.Y.Z" >&2 && exit 2 ;;
esac
rm -rf "$1"
mkdir "$1"
dir=$PWD/$1
cd ../../..
go test -count=1 ./internal/core/catalog -short -skip Released -keep "$dir"
go test -count=1 ./test/upgrades -run TestKeepThisRelease -keep "$dir"
go test -count=1 ./internal/core/catalog ./test/upgrades -short -run Released
