#!/bin/sh
# Checks and tests the project. It needs only Go.
#
#   ./test.sh                       the quick tests: about three minutes on two cores
#   ./test.sh --all                 lint, and every test but the long ones, which skip under `go test -short`: 21 minutes
#   ./test.sh --all -run Merge -v   other arguments go to `go test`
#   ./test.sh --lint                formatting, vet and staticcheck
#   ./test.sh --long                every test of every module, under the race detector. CI runs this. Other arguments
#                                   go to internal/lab/suite, and -h lists them
set -eu
cd "$(dirname "$0")"

vet() {
	echo "== gofmt"
	unformatted=$("$(go env GOROOT)/bin/gofmt" -l .)
	if [ -n "$unformatted" ]; then
		echo "run gofmt -w on:" $unformatted >&2
		exit 1
	fi
	echo "== vet"
	go vet ./...
}

lint() {
	vet
	echo "== staticcheck"
	go tool -modfile=tools/staticcheck/go.mod staticcheck ./...
}

# Without the race detector, the tests reuse what vet has just compiled. go test would repeat some of vet's checks.
short() { go test -short -vet=off -count=1 -timeout=30m "$@"; }

case ${1:-} in
"")
	vet
	# Half of these packages mostly wait, so more run at once than two cores would.
	echo "== the product's packages"
	short -p 4 ./internal/core/... . ./cmd/... ./internal/api/... ./internal/auth/... ./internal/base/... ./internal/net/... ./internal/node/...
	echo "== the simulator, under seeded faults"
	go run ./cmd/tso-lab sim --seed 1 --count 50
	echo "== a cluster of real processes, in which a server dies"
	short ./test/failover -run '^TestServerWith120PrimariesDies$'
	;;
--lint)
	lint
	;;
# --long adds the race detector and the slow tests. It is off because they take hours on two cores.
# Turn it on before a change is merged. See journal/decisions/quick-tests.md.
--long)
	shift
	exec go run ./internal/lab/suite "$@" # It runs --lint beside the tests.
	;;
*)
	[ "$1" != --all ] || shift
	lint
	# ./test takes longest and mostly waits, so it starts first and the other packages run beside it.
	echo "== tests, without the long ones"
	short ./test/... ./... "$@"
	;;
esac
