package fleet

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	ms         = time.Millisecond
	runSeconds = 20
	roomy      = 1 << 20
)

// reportOf judges and reports calls as a generator would, and reads the report back.
func reportOf(t *testing.T, share int, clock offsets, budget int, calls ...history.Call) *Report {
	t.Helper()
	g := &generator{Config: Config{Slow: 200 * ms, ReportBytes: budget, Progress: io.Discard}}
	g.report = Report{Plan: Plan{Seed: 1, Seconds: runSeconds, Shares: 2, StartUnixMillis: 1_800_000_000_000}, Index: share}
	g.judge(slices.Clone(calls), make([]int64, runSeconds), &clock)
	file := g.report.Encode()
	if len(file) > budget {
		t.Errorf("the report takes %d bytes, and was allowed %d", len(file), budget)
	}
	r, err := decodeReport(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func merged(t *testing.T, reports ...*Report) *Run {
	t.Helper()
	run, err := Merge(reports)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func answered(tenant, timestamp uint64, sent, received time.Duration) history.Call {
	return history.Call{Tenant: tenant, First: timestamp, Count: 1, Due: sent, Sent: sent, Received: received}
}

var (
	exact = offsets{isReference: true}
	// behind reads 50 ms less than the reference, and knows it to within 1 ms.
	behind = offsets{bounds: []clockBound{{time.Second, 49 * ms, 51 * ms}}}
)

func TestTenantThatIsLateOnTwoMachinesInOneSecondCountsOnce(t *testing.T) {
	late := func(tenants uint64, first uint64) (calls []history.Call) {
		for tenant := range tenants {
			for second := range uint64(10) {
				due := time.Duration(second) * time.Second
				calls = append(calls, answered(1+tenant, 10*second+first, due, due+101*ms))
			}
		}
		return append(calls, answered(1, 1000+first, 15*time.Second, 15*time.Second+100*ms))
	}
	for tenants, slack := range map[uint64]float64{20: 0, 2000: 0.1} {
		run := merged(t, reportOf(t, 0, exact, roomy, late(tenants, 1)...), reportOf(t, 1, behind, roomy, late(tenants/2, 2)...))
		got, want := run.Summary(nil).Figures.Value("late_tenant_seconds"), float64(10*tenants)
		if got < want*(1-slack) || got > want*(1+slack) {
			t.Errorf("late_tenant_seconds = %v; want %v", got, want)
		}
	}
}

func TestOrderAcrossMachinesIsJudgedWithinTheBoundOnTheirClocks(t *testing.T) {
	first := answered(7, 500, 1000*ms, 1001*ms)
	for name, c := range map[string]struct {
		clock  offsets
		second history.Call
		want   history.Kind
	}{
		"later, though its own clock says earlier": {behind, answered(7, 499, 955*ms, 956*ms), history.Backward},
		"earlier, with a larger value":             {behind, answered(7, 501, 945*ms, 946*ms), history.Backward},
		"in order, though its own clock says not":  {behind, answered(7, 501, 955*ms, 956*ms), ""},
		"too close to tell":                        {behind, answered(7, 499, 951*ms+ms/2, 952*ms), ""},
		"no bound on the clock":                    {offsets{}, answered(7, 499, 9000*ms, 9001*ms), ""},
		"a duplicate needs no clock":               {offsets{}, answered(7, 500, 9000*ms, 9001*ms), history.Duplicate},
	} {
		run := merged(t, reportOf(t, 0, exact, roomy, first), reportOf(t, 1, c.clock, roomy, c.second))
		var got history.Kind
		if violation, found := errors.AsType[*history.Violation](run.Verdict); found {
			got = violation.Kind
		}
		if got != c.want {
			t.Errorf("%s: got %v; want %q", name, run.Verdict, c.want)
		}
	}
}

// traffic is a clean history of 1,000 tenants, far too long for a small report.
func traffic(share int) (calls []history.Call) {
	random := rand.New(rand.NewPCG(uint64(share), 0))
	for sent := time.Duration(0); sent < runSeconds*time.Second; sent += ms / 4 {
		calls = append(calls, answered(1+random.Uint64N(1000), uint64(sent)+uint64(share), sent, sent+ms+time.Duration(random.Int64N(int64(ms)))))
	}
	return calls
}

func TestASmallReportKeepsWhatAFaultTouchedAndSaysWhatItLeftOut(t *testing.T) {
	const budget, victim = 16 << 10, 333
	// The victim's clients wait for a failover on both machines, and then a deposed primary answers one.
	stalled := func(share int) []history.Call {
		return append(traffic(share), answered(victim, uint64(10900*ms)+uint64(share+2), 10000*ms, 10901*ms))
	}
	clean := merged(t, reportOf(t, 0, exact, budget, stalled(0)...), reportOf(t, 1, exact, budget, stalled(1)...))
	if clean.Verdict != nil {
		t.Fatal(clean.Verdict)
	}
	f := clean.Summary(nil).Figures
	if f.Value("tenants_whole") == 0 || f.Value("fault_excerpts_merged") != 2 || f.Value("calls_left_out") < f.Value("calls_checked")*0.9 {
		t.Errorf("want some whole tenants, the victim from both machines, and most calls left out; got\n%v", f)
	}

	seen := answered(victim, uint64(12000*ms)+5, 12000*ms, 12001*ms)
	stale := answered(victim, uint64(12000*ms)+4, 12002*ms, 12003*ms)
	run := merged(t, reportOf(t, 0, exact, budget, append(stalled(0), seen)...), reportOf(t, 1, exact, budget, append(stalled(1), stale)...))
	if run.crossed == nil || run.crossed.A.Tenant != victim {
		t.Errorf("the stale answer went unnoticed: %v", run.Verdict)
	}
}

func TestAWideFaultLeavesRoomForANarrowOne(t *testing.T) {
	calls := append(traffic(0), answered(5, 1, 15*time.Second, 16*time.Second))
	for tenant := range uint64(1000) {
		calls = append(calls, answered(tenant+1, 2, 2*time.Second, 5*time.Second))
	}
	kept, coverage := newSampler(calls, 1, 200*ms).choose(1000)
	if !slices.ContainsFunc(kept, func(c history.Call) bool { return c.First == 1 }) || coverage.LeftOut < 900 || len(kept) > 1000 {
		t.Errorf("kept %d calls, with %+v; want the narrow fault's among at most 1000", len(kept), coverage)
	}
}

func TestEachWindowGetsTheFiguresOfItsOwnRequests(t *testing.T) {
	lost := history.Call{Tenant: 9, Count: 1, Outcome: history.GaveUp, Due: 12 * time.Second, Sent: 12 * time.Second, Received: 27 * time.Second}
	run := merged(t, reportOf(t, 1, exact, roomy, append(traffic(0), lost)...))
	var windows []Window
	for _, text := range []string{"calm=0s,10s", "a<fault=1800000012.5,2027-01-15T08:00:15Z"} {
		w, err := run.Plan.ParseWindow(text)
		if err != nil {
			t.Fatal(err)
		}
		windows = append(windows, w)
	}
	s := run.Summary(windows)
	calm, fault := s.Windows[0].Figures, s.Windows[1].Figures
	if p50 := calm.Value("wait_p50_ms"); calm.Value("requests") != 40_000 || calm.Value("answered_percent") != 100 || p50 < 1.49 || p50 > 1.5*1.05 {
		t.Errorf("want 40,000 answers, with a median of 1.5 ms or a little over; got\n%v", calm)
	}
	if fault.Value("requests") != 12_001 || fault.Value("unanswered") != 1 || fault.Value("wait_max_ms") != 15_000 || s.Longest[0].Tenant != 9 {
		t.Errorf("want three seconds, in which tenant 9 waited 15 s in vain; got\n%v", s)
	}
	if len(s.Gaps) != 1 || !strings.Contains(s.Gaps[0], "no report") {
		t.Errorf("share 0 is missing, and the summary says %q", s.Gaps)
	}
	if err := xml.Unmarshal(run.Plot(windows), new(struct{})); err != nil {
		t.Errorf("the plot is not XML: %v", err)
	}
}

func TestReportsThatDoNotBelongTogetherAreRefused(t *testing.T) {
	r, other := reportOf(t, 0, exact, roomy), reportOf(t, 1, exact, roomy)
	other.Plan.Seed++
	for _, pair := range [][]*Report{{r, r}, {r, other}} {
		if _, err := Merge(pair); err == nil {
			t.Errorf("merged shares %d and %d", pair[0].Index, pair[1].Index)
		}
	}
	file := r.Encode()
	if _, err := decodeReport(bytes.NewReader(file[:len(file)-1])); err == nil {
		t.Error("read a report that was cut short")
	}
}

func TestLongestWaitOfASampleReachesTheTailOnlyIfTheSampleIsLarge(t *testing.T) {
	var calls []history.Call
	for i := range uint64(1000) {
		due, wait := time.Duration(i)*ms, ms
		if i%100 == 0 {
			wait = 100 * ms
		}
		calls = append(calls, answered(1+i, 1, due, due+wait))
	}
	report, all := reportOf(t, 0, exact, roomy, calls...), Window{To: 1}
	// Half of all samples of 69 calls have one of the slowest hundredth.
	if few, many := report.LongestOf(60, all), report.LongestOf(80, all); few > 2*ms || many != 100*ms {
		t.Errorf("the longest of 60 calls is %v, and of 80 %v; want 1ms and 100ms", few, many)
	}
}
