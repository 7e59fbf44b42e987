#!/bin/sh
# Checks formatting, runs vet and staticcheck, and runs the tests. It needs only Go.
#
#   ./test.sh                 every test but the long ones, which skip under `go test -short`
#   ./test.sh --long          every test, under the race detector, and then TiKV's client, the outside
#                             check's judge, the example bank and the status page in a browser. CI runs this
#   ./test.sh -run Merge -v   other arguments go to `go test`
set -eu
cd "$(dirname "$0")"

# --long adds the race detector and the slow tests. It is off because leaving them out cut a run on two cores from 799
# s to about 240. Turn it on before a change is merged. See journal/decisions/quick-tests.md.
long=false
if [ "${1:-}" = --long ]; then
	long=true
	shift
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

if ! $long; then
	# Without the race detector, the tests reuse what vet has just compiled.
	# ./test takes longest and mostly waits, so it starts first and the other packages run beside it.
	echo "== tests, without the long ones"
	exec go test -short -vet=off -count=1 -timeout=30m ./test ./... "$@"
fi

echo "== tests"
race=-race
if [ "$(go env CGO_ENABLED)" != 1 ] && [ "$(go env GOOS)" != darwin ]; then
	echo "The race detector needs a C compiler here; testing without it."
	race=
fi
# A simulation has one goroutine, so the race detector could find nothing in it, and would make it six times as slow.
go test $race -vet=off -count=1 -timeout=45m $(go list ./... | grep -v -e /lab/sim$ -e /test$) "$@"

# These tests assert real times, and share out all the cores among themselves, so no other package builds or runs beside them.
# With fewer than twelve cores, they run one cluster at a time. Each test has limits of its own.
echo "== real processes"
go test $race -vet=off -count=1 -timeout=45m ./test "$@"

echo "== without the race detector: the simulator, counts of allocations, and the catalog at its limits"
go test -vet=off -count=1 -timeout=45m ./internal/lab/sim ./test/client ./internal/base/entropy ./internal/core/catalog "$@"

echo "== TiKV's client"
go vet -C test/pdclient -tags figures ./...
go test -C test/pdclient $race -vet=off -count=1 ./... "$@"

echo "== the outside check's judge; test/outside/run has the episodes"
if [ "$(go env GOOS)" = linux ]; then
	go vet -C test/outside ./...
	go tool -C test/outside -modfile=../../tools/staticcheck/go.mod staticcheck ./...
	go test -C test/outside -vet=off -count=1 ./... "$@"
fi

echo "== the example bank, on Badger"
go vet -C examples/bank ./...
go test -C examples/bank $race -vet=off -count=1 ./... "$@"

echo "== the status page, in a browser"
go vet -C test/browser ./...
go test -C test/browser -vet=off -count=1 -v ./... "$@" # Verbose, to say so if it finds no chromium.
