#!/bin/sh
# Checks formatting, runs vet and staticcheck, and runs the tests. It needs only Go.
#
#   ./test.sh                 every test but the long ones, which skip under `go test -short`: 21 minutes on two cores
#   ./test.sh -run Merge -v   other arguments go to `go test`
#   ./test.sh --lint          no tests
#   ./test.sh --long          every test of every module, under the race detector. CI runs this. Other arguments
#                             go to internal/lab/suite, and -h lists them
set -eu
cd "$(dirname "$0")"

# --long adds the race detector and the slow tests. It is off because they take hours on two cores.
# Turn it on before a change is merged. See journal/decisions/quick-tests.md.
if [ "${1:-}" = --long ]; then
	shift
	exec go run ./internal/lab/suite "$@" # It runs --lint beside the tests.
fi

echo "== gofmt"
unformatted=$("$(go env GOROOT)/bin/gofmt" -l .)
if [ -n "$unformatted" ]; then
	echo "run gofmt -w on:" $unformatted >&2
	exit 1
fi

# go test would repeat some of vet's checks, so it is given -vet=off below.
echo "== vet"
go vet ./...

echo "== staticcheck"
go tool -modfile=tools/staticcheck/go.mod staticcheck ./...

if [ "${1:-}" = --lint ]; then
	exit
fi

# Without the race detector, the tests reuse what vet has just compiled.
# ./test takes longest and mostly waits, so it starts first and the other packages run beside it.
echo "== tests, without the long ones"
exec go test -short -vet=off -count=1 -timeout=30m ./test/... ./... "$@"
