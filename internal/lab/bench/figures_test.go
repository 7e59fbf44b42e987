package bench

import (
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

func answered(tenant, value uint64, dueMS, receivedMS int) history.Call {
	due, received := time.Duration(dueMS)*time.Millisecond, time.Duration(receivedMS)*time.Millisecond
	return history.Call{Tenant: tenant, First: value, Count: 1, Due: due, Sent: due + time.Millisecond, Received: received}
}

// failover is a run, timed from 1 s to 3 s, in which tenant 1's primary dies at 2 s.
func failover() (*run, []history.Call) {
	r := &run{
		Config:     Config{Workload: Workload{Seed: 7}},
		log:        logger{out: io.Discard},
		cluster:    &cluster.Cluster{},
		begin:      time.Second,
		end:        3 * time.Second,
		before:     usage{messages: 10, server: footprint{cpu: time.Second}},
		after:      usage{messages: 16, store: footprint{cpu: 1}, server: footprint{cpu: time.Second + 80*time.Microsecond, rss: 50 << 20}},
		injections: []*injection{{at: 2 * time.Second, until: never, primaries: 1, tenants: map[uint64]bool{1: true}}},
	}
	return r, []history.Call{
		answered(2, 1, 0, 900), // A slow warm-up.
		answered(1, 2, 1000, 1002),
		answered(2, 3, 1500, 1503),
		answered(1, 4, 1999, 2499), // In flight when the primary died.
		answered(2, 5, 2100, 2104),
	}
}

func TestFiguresKeepTheirNamesAndMeanings(t *testing.T) {
	const want = `seed 7
requests 4
unanswered 0
answered_per_s 2
sustained_per_s 2
wait_p50_ms 3.000
wait_p90_ms 500.000
wait_p99_ms 500.000
wait_p999_ms 500.000
wait_max_ms 500.000
late_tenant_seconds 1
send_lag_p50_ms 1.000
send_lag_p99_ms 1.000
client_collections 0
messages_per_request 1.500
client_cpu_us_per_request 0.000
client_rss_mib 0
server_cpu_us_per_request 20.000
server_rss_mib 50
store_cpu_us_per_request 0.000
store_rss_mib 0
victim_primaries 1
victim_tenants 1
steady_longest_wait_ms 3.000
victim_longest_wait_ms 500.000
others_longest_wait_ms 4.000
needless_failovers 0
calls_checked 5
violations 0
`
	r, calls := failover()
	result := r.judge(calls, r.figures(calls), nil)
	if got := result.Figures.String(); got != want || result.Verdict != nil {
		t.Errorf("verdict %v, and figures:\n%s\nwant none, and:\n%s", result.Verdict, got, want)
	}
	if text, err := json.Marshal(result.Figures); err != nil || !strings.Contains(string(text), `"wait_p50_ms":3.000`) {
		t.Errorf("as JSON: %s, %v", text, err)
	}
}

func TestADuplicateInTheWarmupFailsTheRun(t *testing.T) {
	r, calls := failover()
	result := r.judge(append(calls, answered(2, 1, 10, 20)), nil, nil)
	var violation *history.Violation
	if !errors.As(result.Verdict, &violation) || !strings.HasSuffix(result.Figures.String(), "violations 1\n") {
		t.Errorf("verdict %v, and figures:\n%s\nwant a violation in both", result.Verdict, result.Figures)
	}
}
