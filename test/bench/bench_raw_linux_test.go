package bench

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

// benchFigures runs tso bench on a small cluster, and demands that every request is answered.
func benchFigures(t *testing.T, flags string) (figures map[string]float64) {
	t.Helper()
	var progress strings.Builder
	cmd := exec.CommandContext(rig.Deadline(t, rig.Patience), rig.Binary, rig.Words("bench --servers 3 --groups 6 --tenants 60 %s %s", smallLoad, flags)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), rig.Environment...), &progress
	output, err := cmd.Output()
	if err := errors.Join(err, json.Unmarshal(output, &figures)); err != nil || figures["requests"] == 0 || figures["unanswered"] != 0 {
		t.Fatalf("tso bench %s: %v\n%s%s", flags, err, &progress, output)
	}
	return figures
}

func TestRawBenchGivesEveryFigureOfTheLibrarysUnderTLS(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	const flags = "--secure --echo --busiest 2"
	raw := benchFigures(t, flags+" --raw")
	for name := range benchFigures(t, flags) {
		if _, found := raw[name]; !found {
			t.Errorf("--raw lacks the figure %s", name)
		}
	}
	if raw["messages_per_request"] == 0 || raw["floor_answered_per_s"] == 0 || raw["calls_checked"] < raw["requests"] {
		t.Errorf("want messages, the echo's answers, and every request checked; got %v", raw)
	}
}

func TestRawBenchSeesTheWaitOfALostZonesTenants(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	figures := benchFigures(t, "--raw --secure --members 6 --zone-rtt 1ms --home-zones --lease 2s --fault kill-zone")
	if wait := figures["victim_longest_wait_ms"]; wait < 500 || wait > float64(rig.Promise.Milliseconds()) {
		t.Errorf("the victim's tenants waited %v ms; want much of the 2 s lease, and at most %v", wait, rig.Promise)
	}
}

// The only server is in zone-1, which has two of the six members. So confirming takes one round trip between zones.
func TestEveryKindOfClientPaysForTheZonesThatItCrosses(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	const roundTrip = 10
	for _, kind := range []string{"--secure", "--raw", "--via http", "--via grpc --secure"} {
		figures := benchFigures(t, kind+" --servers 1 --members 6 --zone-rtt 10ms --client-zones zone-2 --rate 100 --working-set 5 --echo")
		if figures["wait_p50_ms"] < 2*roundTrip || figures["floor_wait_p50_ms"] < roundTrip || figures["cross_zone_client_share"] < 0.75 || figures["floor_cross_zone_share"] != 1 {
			t.Errorf("%s: want two round trips of %d ms, one for the echo, and clients' packets that cross; got %v", kind, roundTrip, figures)
		}
	}
}
