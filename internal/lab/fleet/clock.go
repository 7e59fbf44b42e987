package fleet

import (
	"cmp"
	"slices"
	"time"
)

const (
	// driftDivisor says that two machines' monotonic clocks part by at most one
	// part in this many: 200 µs a second, which is twice a poor crystal's error.
	driftDivisor = 5000
	// unbounded is further than any two clocks are apart, and safe to add up.
	unbounded = time.Duration(1 << 60)
)

// clockBound bounds the offset of the reference clock, which is the clock of share 0, from the local clock. All
// readings count from the run's start.
type clockBound struct {
	at        time.Duration // A local reading.
	low, high time.Duration // The reference then read between at+low and at+high.
}

// roundTrip returns the bound that follows from one probe. At some moment between the local readings sent and
// received, a peer knew the reference clock to lie in [earliest, latest].
func roundTrip(sent, received, earliest, latest time.Duration) clockBound {
	return clockBound{received, earliest - received, latest - sent + drift(received-sent)}
}

func drift(over time.Duration) time.Duration { return over.Abs()/driftDivisor + 1 }

// extrapolated returns the bound that f implies at an earlier or later moment, allowing for drift.
func (f clockBound) extrapolated(to time.Duration) clockBound {
	return clockBound{to, f.low - drift(to-f.at), f.high + drift(to-f.at)}
}

// narrowed returns the intersection of f with another bound.
func (f clockBound) narrowed(by clockBound) clockBound {
	by = by.extrapolated(f.at)
	return clockBound{f.at, max(f.low, by.low), min(f.high, by.high)}
}

// offsets is all that one machine has learnt of the reference clock.
type offsets struct {
	isReference bool
	bounds      []clockBound // In order of time, each narrowed by those before it.
	// broken is set once two bounds contradict each other: a clock jumped, or drifted more than driftDivisor allows.
	// Then no bound can be trusted.
	broken bool
}

func (o *offsets) add(f clockBound) {
	if n := len(o.bounds); n > 0 {
		f = f.narrowed(o.bounds[n-1])
	}
	o.bounds, o.broken = append(o.bounds, f), o.broken || f.low > f.high
}

func (o *offsets) known() bool { return o.isReference || len(o.bounds) > 0 && !o.broken }

// settle narrows each bound by the bounds that were learnt after it.
func (o *offsets) settle() {
	for i := len(o.bounds) - 2; i >= 0; i-- {
		o.bounds[i] = o.bounds[i].narrowed(o.bounds[i+1])
	}
}

// reference bounds what the reference clock read at a local reading.
func (o *offsets) reference(local time.Duration) (earliest, latest time.Duration) {
	if o.isReference {
		return local, local
	}
	if !o.known() {
		return -unbounded, unbounded
	}
	next, _ := slices.BinarySearchFunc(o.bounds, local, func(f clockBound, t time.Duration) int { return cmp.Compare(f.at, t) })
	f := o.bounds[max(next-1, 0)].extrapolated(local).narrowed(o.bounds[min(next, len(o.bounds)-1)])
	return local + f.low, local + f.high
}

// Clock says how well a generator knew the reference clock while it was timed.
type Clock struct {
	Known        bool
	Usual, Worst time.Duration // Half the bound's width: the median second's, and the largest.
	Skew         time.Duration // How much later than share 0 it started timing.
}

func (o *offsets) summary(seconds int) Clock {
	if !o.known() {
		return Clock{}
	}
	var errs []time.Duration
	for second := range seconds + 1 {
		earliest, latest := o.reference(time.Duration(second) * time.Second)
		errs = append(errs, (latest-earliest)/2)
	}
	slices.Sort(errs)
	earliest, latest := o.reference(0)
	return Clock{Known: true, Usual: errs[len(errs)/2], Worst: errs[len(errs)-1], Skew: (earliest + latest) / 2}
}
