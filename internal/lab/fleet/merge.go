package fleet

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerline/tso/internal/lab/history"
)

// maxVerdictsShown keeps one bug that every generator saw from filling the screen.
const maxVerdictsShown = 5

// Run is the sum of a run's reports.
type Run struct {
	Plan Plan
	// Verdict is nil if no generator saw anything wrong, and their calls agree with each other.
	Verdict error

	reports  []*Report
	missing  []int // The shares that gave no report.
	timeline []span
	parts    map[string][]span // Timelines, by the name of their part.
	kept     []history.Call
	keepers  map[uint64]int     // How many reports kept calls of each tenant.
	crossed  *history.Violation // A violation among the calls of different machines.
}

// Merge adds up reports and judges them together. Some shares may be missing.
func Merge(reports []*Report) (*Run, error) {
	if len(reports) == 0 {
		return nil, errors.New("there are no reports to merge")
	}
	plan := reports[0].Plan
	run := &Run{Plan: plan, reports: reports, timeline: make([]span, plan.Seconds), parts: map[string][]span{}, keepers: map[uint64]int{}}
	seen := map[int]bool{}
	for _, r := range reports {
		if r.Plan != plan {
			return nil, fmt.Errorf("the reports are of different runs:\n  %+v\n  %+v", plan, r.Plan)
		}
		if seen[r.Index] {
			return nil, fmt.Errorf("two reports are of share %d", r.Index)
		}
		seen[r.Index] = true
		if err := run.add(r); err != nil {
			return nil, fmt.Errorf("share %d: %w", r.Index, err)
		}
	}
	for share := range plan.Shares {
		if !seen[share] {
			run.missing = append(run.missing, share)
		}
	}
	run.judge()
	return run, nil
}

func addTimeline(total, timeline []span) error {
	if len(timeline) != len(total) {
		return fmt.Errorf("its timeline has %d of %d seconds", len(timeline), len(total))
	}
	for second, s := range timeline {
		total[second].merge(s, 1)
	}
	return nil
}

func (run *Run) add(r *Report) error {
	if err := addTimeline(run.timeline, r.Timeline); err != nil {
		return err
	}
	for _, p := range r.Parts {
		if run.parts[p.Name] == nil {
			run.parts[p.Name] = make([]span, len(run.timeline))
		}
		if err := addTimeline(run.parts[p.Name], p.Timeline); err != nil {
			return err
		}
	}
	calls, err := history.Read(bytes.NewReader(r.Kept))
	run.kept = append(run.kept, calls...)
	for i, call := range calls {
		if i == 0 || call.Tenant != calls[i-1].Tenant {
			run.keepers[call.Tenant]++
		}
	}
	return err
}

func (run *Run) judge() {
	var problems []error
	run.crossed = history.Check(run.kept)
	if run.crossed != nil {
		problems = append(problems, fmt.Errorf("by the clock of share 0, with each call widened by its machine's error: %w", run.crossed))
	}
	for _, r := range run.reports {
		if err := r.Verdict(); err != nil {
			problems = append(problems, err)
		}
	}
	if more := len(problems) - maxVerdictsShown; more > 0 {
		problems = append(problems[:maxVerdictsShown], fmt.Errorf("and %d more shares saw something wrong", more))
	}
	run.Verdict = errors.Join(problems...)
}

// tenants counts the tenants whose calls were kept by two or more machines, and so could be compared, and the
// tenants whose calls every machine kept in full.
func (run *Run) tenants() (compared, whole int) {
	cutoff, skipped := uint64(math.MaxUint64), map[uint64]bool{}
	for _, r := range run.reports {
		cutoff = min(cutoff, r.Coverage.Cutoff)
		for _, tenant := range r.Coverage.Skipped {
			skipped[tenant] = true
		}
	}
	for tenant, machines := range run.keepers {
		if machines > 1 {
			compared++
		}
		if sampleRank(run.Plan.Seed, tenant) < cutoff && !skipped[tenant] {
			whole++
		}
	}
	return compared, whole
}

// Gaps says in words why the figures or the verdict cover less than was planned.
func (run *Run) Gaps() (gaps []string) {
	note := func(shares []int, what string) {
		if len(shares) > 0 {
			slices.Sort(shares)
			gaps = append(gaps, fmt.Sprintf("%d of %d shares %s: %v", len(shares), run.Plan.Shares, what, shares))
		}
	}
	note(run.missing, "gave no report, so their calls are neither counted nor judged")
	note(run.shares(func(r *Report) bool { return r.Late }), "were not ready at the start")
	note(run.shares(func(r *Report) bool { return r.Early }), "were stopped before the end")
	note(run.shares(func(r *Report) bool { return !r.Clock.Known }), "have no bound on their clock, so only chains judge their order against others")
	return gaps
}

func (run *Run) shares(such func(*Report) bool) (shares []int) {
	for _, r := range run.reports {
		if such(r) {
			shares = append(shares, r.Index)
		}
	}
	return shares
}
