package health

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
)

const ms = time.Millisecond

var (
	calm      = msg.Symptoms{Queue: ms, Rate: 1000}
	stalledUp = msg.Symptoms{Stalled: 75 * ms, Rate: 1000} // Once.
	stalling  = msg.Symptoms{Stalled: 130 * ms, Rate: 1000}
	swamped   = msg.Symptoms{Queue: 300 * ms, Rate: 1200}
	smaller   = msg.Symptoms{Queue: 50 * ms, Rate: 600}
	starved   = msg.Symptoms{Queue: 300 * ms, Rate: 400}
)

// fleet is six servers that carry equal loads, unless a test says otherwise.
type fleet struct {
	servers []*Server
	loads   []uint64
	now     clock.Instant
}

func newFleet() *fleet {
	f := &fleet{now: clock.Instant(time.Hour)}
	for range 6 {
		f.servers, f.loads = append(f.servers, &Server{Busy: true}), append(f.loads, 1000)
	}
	return f
}

// run lets the first servers report some symptoms for a time, and the rest be calm. It returns the last verdict.
func (f *fleet) run(d time.Duration, symptoms ...msg.Symptoms) (v Verdict) {
	for end := f.now.Add(d); f.now <= end; f.now = f.now.Add(10 * ms) {
		for i, s := range f.servers {
			s.Symptoms = calm
			if i < len(symptoms) {
				s.Symptoms = symptoms[i]
			}
		}
		v = Judge(f.now, f.servers, func(i int) uint64 { return f.loads[i] })
	}
	return v
}

func (f *fleet) expectShare(t *testing.T, want float64) {
	t.Helper()
	if got := f.servers[0].Share(); math.Abs(got-want) > 0.01 {
		t.Errorf("the share is %.2f; want %.2f", got, want)
	}
}

func TestWhoIsDismissedAndWhatShareTheFirstKeeps(t *testing.T) {
	some := func(n int, s msg.Symptoms) []msg.Symptoms { return slices.Repeat([]msg.Symptoms{s}, n) }
	for name, test := range map[string]struct {
		symptoms               []msg.Symptoms
		lasts                  time.Duration
		busier, busiest, quiet bool // The first server is.
		dismissed              int
		share                  float64
	}{
		"all are calm":                       {lasts: time.Minute, share: 1},
		"one has stalled once":               {symptoms: some(1, stalledUp), lasts: time.Second, share: 1},
		"one stalls":                         {symptoms: some(1, stalling), dismissed: 1, share: 1},
		"one stalls, and is a little busier": {symptoms: some(1, stalling), busier: true, dismissed: 1, share: 1},
		"half stall":                         {symptoms: some(3, stalling), dismissed: 3, share: 1},
		"most stall":                         {symptoms: some(4, stalling), lasts: time.Minute, share: 1},
		"the sick outnumber the well":        {symptoms: append(some(3, stalling), swamped), share: 1},
		"the busiest stalls":                 {symptoms: some(1, stalling), lasts: time.Second, busiest: true, share: 0.75},
		"it stalls in spite of relief":       {symptoms: some(1, stalling), lasts: ReliefTime, busiest: true, dismissed: 1, share: 0.75},
		"the busiest stalls, and is quiet":   {symptoms: some(1, stalling), busiest: true, quiet: true, dismissed: 1, share: 1},
		"one has a burst":                    {symptoms: some(1, starved), lasts: cutGap - 10*ms, share: 1},
		"one has too much load":              {symptoms: some(1, swamped), lasts: time.Minute, share: 0.9},
		"one is a smaller machine":           {symptoms: some(1, smaller), lasts: time.Minute, share: 0.45},
		"one is weak, but keeps up":          {symptoms: some(1, starved), lasts: cutGap, share: 0.3},
		"a quiet one is on a long path":      {symptoms: some(1, starved), lasts: time.Minute, quiet: true, share: 1},
		"one is weak in a fleet's overload":  {symptoms: append(some(1, starved), some(5, swamped)...), lasts: time.Minute, share: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet()
			f.servers[0].Busy = !test.quiet
			if test.busier {
				f.loads[0] = 1300
			}
			if test.busiest {
				f.loads[0] = 1400
			}
			if got := f.run(test.lasts, test.symptoms...).Dismiss; !slices.Equal(got, []int{0, 1, 2}[:test.dismissed]) {
				t.Errorf("%v are dismissed; want the first %d", got, test.dismissed)
			}
			f.expectShare(t, test.share)
		})
	}
}

// worsen lets the first server read at a rate for 0.1 s, while its queue grows. It returns whether that server is then dismissed.
func (f *fleet) worsen(rate uint64) (dismissed bool) {
	for queue := 10 * ms; queue <= 100*ms; queue += 10 * ms {
		dismissed = f.run(0, msg.Symptoms{Queue: queue, Rate: rate}).Dismiss != nil
	}
	return dismissed
}

func TestGrowingQueueCostsADismissalOnlyIfTheMachineHasGotWorse(t *testing.T) {
	for name, test := range map[string]struct {
		before func(*fleet)
		rate   uint64
		want   bool
	}{
		"it reads less than the others": {rate: 900, want: true},
		"it reads more":                 {rate: 1100},
		"it reads less than it did":     {before: func(f *fleet) { f.run(5*time.Second, msg.Symptoms{Rate: 5000}) }, rate: 3000, want: true},
		"another has just failed over":  {before: func(f *fleet) { f.servers[0].Failover = f.now }, rate: 400},
		"it has just been silent":       {before: func(f *fleet) { f.now = f.now.Add(cutGap) }, rate: 400},
	} {
		f := newFleet()
		f.run(time.Second)
		if test.before != nil {
			test.before(f)
		}
		if got := f.worsen(test.rate); got != test.want {
			t.Errorf("%s, and is dismissed: %t", name, got)
		}
	}
}

func TestServerThatIsTheLastToGetOverAnOverloadIsGivenTime(t *testing.T) {
	for name, dismissed := range map[string]func(*fleet) bool{
		"it stalls":  func(f *fleet) bool { return f.run(0, stalling).Dismiss != nil },
		"it is weak": func(f *fleet) bool { return f.worsen(400) },
	} {
		f := newFleet()
		f.run(time.Second, calm, calm, swamped, swamped, swamped, swamped)
		early := dismissed(f)
		f.run(ReliefTime)
		if late := dismissed(f); early || !late {
			t.Errorf("%s, and is dismissed at once: %t; and %v later: %t", name, early, ReliefTime, late)
		}
	}
}

func TestServerOnASlowLinkIsDismissedOnceNoBacklogExplainsThat(t *testing.T) {
	for failover, borne := range map[bool]time.Duration{false: slowGap, true: ReliefTime} {
		f := newFleet()
		f.run(time.Second)
		f.servers[0].RoundTrip = 50 * ms
		if failover {
			f.servers[0].Failover = f.now
		}
		if early, late := f.run(borne-10*ms).Dismiss, f.run(0).Dismiss; early != nil || late == nil {
			t.Errorf("after a failover: %t; %v are dismissed just before %v, and %v then", failover, early, borne, late)
		}
	}
}

func TestServerThatIsOverloadedByItsOnlyPeersAbsenceGetsHelp(t *testing.T) {
	f := newFleet()
	f.servers = f.servers[:2]
	f.run(0, stalling)
	f.servers[0].NoteDismissed(f.now)
	f.run(5*time.Second, calm, swamped)
	f.expectShare(t, 0.51)
}

func TestQueueThatDrainsCostsNoShare(t *testing.T) {
	f := newFleet()
	for backlog := starved; backlog.Queue > ms; backlog.Queue /= 2 {
		if v := f.run(cutGap/2, backlog); v.Dismiss != nil {
			t.Fatalf("it is dismissed with a queue of %v", backlog.Queue)
		}
	}
	f.expectShare(t, 1)
}

func TestServerStaysSickWhileItStallsAndThenGetsItsShareBack(t *testing.T) {
	f := newFleet()
	s := f.servers[0]
	f.run(0, stalling)
	s.NoteDismissed(f.now)
	s.Busy = false
	f.run(time.Minute, stalledUp)
	if !s.Sick || s.String() == "" {
		t.Errorf("it still stalls, but is not sick: %q", s)
	}
	f.expectShare(t, leastShare)
	f.run(regrowth)
	if s.Sick || s.String() != "" {
		t.Errorf("it has recovered, but %q", s)
	}
}

func TestShareRestsUnlessTheOthersQueue(t *testing.T) {
	f := newFleet()
	f.run(cutGap, smaller)
	f.run(rest / 2)
	f.expectShare(t, 0.45)
	f.run(time.Second, calm, swamped, swamped, swamped, swamped, swamped)
	f.expectShare(t, 0.55)
}

func TestQuietServerLosesItsShareOnlyIfItFallsSickAgain(t *testing.T) {
	s, now := Server{Sick: true}, clock.Instant(1)
	for _, dismissal := range []struct {
		after time.Duration
		cut   bool
	}{{0, false}, {2 * rest, false}, {rest / 2, true}} {
		now = now.Add(dismissal.after)
		s.NoteDismissed(now)
		if cut := s.Share() < 1; cut != dismissal.cut {
			t.Errorf("%v after the last dismissal, its share is %v", dismissal.after, s.Share())
		}
	}
}

func TestRestEndsWhenTroubleStrikesAnotherServerButNotWhenOneOvershoots(t *testing.T) {
	f := newFleet()
	f.run(cutGap, smaller)
	f.run(ReliefTime)
	f.run(cutGap, calm, smaller)
	f.run(ReliefTime + time.Second)
	f.expectShare(t, 0.85)

	f.run(cutGap, smaller)
	f.run(rest / 2)
	if first, second := f.servers[0].Share(), f.servers[1].Share(); max(first, second) > 0.46 {
		t.Errorf("the shares are %.2f and %.2f; want both to rest", first, second)
	}
}

func TestWellServerThatDiesKeepsItsShare(t *testing.T) {
	f := newFleet()
	f.run(time.Second)
	f.servers[0].NoteDismissed(f.now)
	f.expectShare(t, 1)
}

func TestMiddleIsTheLowerMedian(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		values, spread := make([]int, 1+random.IntN(40)), 1+random.IntN(50)
		for i := range values {
			values[i] = random.IntN(spread)
		}
		sorted := slices.Sorted(slices.Values(values))
		if got := middle(values); got != sorted[(len(sorted)-1)/2] {
			t.Fatalf("the middle of %v is given as %d", sorted, got)
		}
	}
}

// BenchmarkJudge times what each tick of a member does for 1,000 servers.
func BenchmarkJudge(b *testing.B) {
	random, servers := rand.New(rand.NewPCG(1, 0)), make([]*Server, 1000)
	for i := range servers {
		symptoms := msg.Symptoms{Queue: time.Duration(random.IntN(1e6)), Rate: random.Uint64N(5000)}
		servers[i] = &Server{Symptoms: symptoms, RoundTrip: time.Duration(random.IntN(1e6)), Zone: fmt.Sprint("zone-", i%3)}
	}
	for b.Loop() {
		Judge(clock.Instant(time.Hour), servers, nil)
	}
}

// On noisy machines a fleet is always strained.
func TestOnlyAQuietServerOnASlowLinkIsGivenTimeInAStrainedFleet(t *testing.T) {
	strained := slices.Repeat([]msg.Symptoms{smaller}, 4)
	for busy, borne := range map[bool]time.Duration{true: slowGap, false: slowGap + ReliefTime} {
		f := newFleet()
		f.run(time.Second, strained...)
		f.servers[0].RoundTrip, f.servers[0].Busy = time.Second, busy
		early, late := f.run(borne-10*ms, strained...).Dismiss, f.run(10*ms, strained...).Dismiss
		if early != nil || late == nil {
			t.Errorf("busy: %t; %v are dismissed just before %v, and %v then", busy, early, borne, late)
		}
	}
}
