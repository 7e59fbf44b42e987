package fleet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/bench"
)

// longestListed is how many tenants' longest waits a Summary names.
const longestListed = 10

// Summary is what `tso check` says of a run. A figure that a run on one machine
// has too goes by the same name.
type Summary struct {
	Figures bench.Figures `json:"figures"`
	Windows []Row         `json:"windows"`
	Longest []Wait        `json:"longest_waits"`
	Gaps    []string      `json:"gaps"`
}

// Row is the figures of one window.
type Row struct {
	Name    string        `json:"name"`
	Figures bench.Figures `json:"figures"`
}

// Wait is a request that waited longer than any other of its machine and second.
type Wait struct {
	Tenant ids.TenantID `json:"tenant"`
	Millis float64      `json:"wait_ms"`
	Second int          `json:"due_s"`
	Share  int          `json:"share"`
}

// Summary returns the figures of the whole run, and of each window.
func (run *Run) Summary(windows []Window) Summary {
	s := Summary{Longest: run.longest(), Gaps: run.Gaps()}
	s.Figures = slices.Concat(
		bench.Figures{whole("seed", run.Plan.Seed), whole("generators", len(run.reports)), whole("generators_missing", len(run.missing))},
		run.waitFigures(0, len(run.timeline)), run.generatorFigures(), run.verdictFigures())
	for _, w := range windows {
		ends := bench.Figures{whole("from_s", w.From), whole("to_s", w.To)}
		s.Windows = append(s.Windows, Row{w.Name, append(ends, run.waitFigures(w.From, w.To)...)})
	}
	return s
}

func whole(name string, integer any) bench.Figure {
	return bench.Figure{Name: name, Value: json.Number(fmt.Sprint(integer))}
}

func decimal(name string, value float64) bench.Figure {
	return whole(name, fmt.Sprintf("%.3f", value))
}

// waitFigures returns the figures of some seconds of the run: those of all calls, and then each part's.
func (run *Run) waitFigures(from, to int) bench.Figures {
	figures := spanFigures(run.timeline[from:to])
	for _, name := range slices.Sorted(maps.Keys(run.parts)) {
		s := sum(run.parts[name][from:to])
		figures = append(figures,
			whole(name+"_requests", s.Waits.total()),
			whole(name+"_unanswered", s.Unanswered),
			decimal(name+"_wait_p50_ms", millis(s.wait(0.5))),
			decimal(name+"_wait_p99_ms", millis(s.wait(0.99))),
			decimal(name+"_wait_p999_ms", millis(s.wait(0.999))),
			decimal(name+"_wait_max_ms", millis(s.Longest)))
	}
	return figures
}

func spanFigures(seconds []span) bench.Figures {
	s := sum(seconds)
	requests := s.Waits.total()
	answered, divisor := requests-s.Unanswered, float64(max(requests, 1))
	late := 0
	for _, second := range seconds {
		late += second.Late.count()
	}
	return bench.Figures{
		whole("requests", requests),
		whole("unanswered", s.Unanswered),
		decimal("answered_percent", math.Floor(100_000*float64(answered)/divisor)/1000), // Never rounded up to 100.
		whole("answered_per_s", answered/int64(len(seconds))),
		decimal("wait_p50_ms", millis(s.wait(0.5))),
		decimal("wait_p99_ms", millis(s.wait(0.99))),
		decimal("wait_p999_ms", millis(s.wait(0.999))),
		decimal("wait_max_ms", millis(s.Longest)),
		whole("late_tenant_seconds", late),
		decimal("send_lag_p50_ms", millis(min(s.Lags.percentile(0.5), s.Longest))),
		decimal("send_lag_p99_ms", millis(min(s.Lags.percentile(0.99), s.Longest))),
		decimal("messages_per_request", float64(s.Messages)/divisor),
	}
}

func (run *Run) generatorFigures() bench.Figures {
	var cpu, worst, skew time.Duration
	var usual []time.Duration
	step := 1
	for _, r := range run.reports {
		cpu, step = cpu+r.CPU, max(step, r.Step)
		worst, skew = max(worst, r.Clock.Worst), max(skew, r.Clock.Skew.Abs())
		usual = append(usual, r.Clock.Usual)
	}
	slices.Sort(usual)
	return bench.Figures{
		decimal("client_cpu_us_per_request", cpu.Seconds()*1e6/float64(max(sum(run.timeline).Waits.total(), 1))),
		decimal("percentile_error_percent", 100*(math.Exp2(float64(step)/bucketsPerDoubling)-1)),
		decimal("clock_error_p50_ms", millis(usual[len(usual)/2])),
		decimal("clock_error_max_ms", millis(worst)),
		whole("clocks_unbounded", len(run.shares(func(r *Report) bool { return !r.Clock.Known }))),
		decimal("start_skew_max_ms", millis(skew)),
	}
}

func (run *Run) verdictFigures() bench.Figures {
	var calls, handoffs, touched, leftOut, violations int
	for _, r := range run.reports {
		calls, handoffs, violations = calls+r.Calls, handoffs+r.Handoffs, violations+len(r.Violations)
		touched, leftOut = touched+r.Coverage.Touched, leftOut+r.Coverage.LeftOut
	}
	if run.crossed != nil {
		violations++
	}
	compared, entire := run.tenants()
	return bench.Figures{
		whole("calls_checked", calls),
		whole("handoffs_checked", handoffs),
		whole("calls_merged", len(run.kept)),
		whole("calls_left_out", calls-len(run.kept)),
		whole("tenants_compared", compared),
		whole("tenants_whole", entire),
		whole("fault_excerpts_merged", touched-leftOut),
		whole("fault_excerpts_left_out", leftOut),
		whole("violations", violations),
	}
}

func (run *Run) longest() (longest []Wait) {
	var all []Wait
	for _, r := range run.reports {
		for second, s := range r.Timeline {
			all = append(all, Wait{ids.TenantID(s.Tenant), millis(s.Longest), second, r.Index})
		}
	}
	slices.SortStableFunc(all, func(a, b Wait) int { return cmp.Compare(b.Millis, a.Millis) })
	for _, wait := range all {
		if wait.Millis == 0 || len(longest) == longestListed {
			break
		}
		if !slices.ContainsFunc(longest, func(w Wait) bool { return w.Tenant == wait.Tenant }) {
			longest = append(longest, wait)
		}
	}
	return longest
}

// String gives "name value" lines, and then tables.
func (s Summary) String() string {
	var text strings.Builder
	fmt.Fprint(&text, s.Figures)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for i, row := range s.Windows {
		names, values := "\nwindow", row.Name
		for _, figure := range row.Figures {
			names, values = names+"\t"+figure.Name, values+"\t"+figure.Value.String()
		}
		if i == 0 {
			fmt.Fprintln(table, names)
		}
		fmt.Fprintln(table, values)
	}
	fmt.Fprintln(table, "\ntenant\twaited_ms\tdue_s\tshare")
	for _, w := range s.Longest {
		fmt.Fprintf(table, "%d\t%.1f\t%d\t%d\n", w.Tenant, w.Millis, w.Second, w.Share)
	}
	table.Flush()
	for _, gap := range s.Gaps {
		fmt.Fprintf(&text, "\n%s\n", gap)
	}
	return text.String()
}
