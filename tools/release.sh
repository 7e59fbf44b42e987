#!/bin/sh
# Builds the release that the checked-out commit is tagged as: archives for Linux and macOS, and their checksums, in dist/.
# It needs Go, and a Git clone that has a remote. It publishes nothing. CONTRIBUTING.md has the steps of a release.
#
#   tools/release.sh              the commit must have a tag such as v0.3.0, and the tree must be clean
#   tools/release.sh --snapshot   any commit; arguments go to `goreleaser release`
set -eu
cd "$(dirname "$0")/.."

if [ $# -eq 0 ]; then
	tag=$(git describe --tags --exact-match)
	if [ ! -d "test/testdata/releases/$tag" ]; then
		echo "Later builds could not be tested against $tag. Run test/testdata/releases/keep.sh $tag, commit, and move the tag." >&2
		exit 1
	fi
fi
exec go run github.com/goreleaser/goreleaser/v2@v2.17.0 release --clean --skip=publish "$@"
