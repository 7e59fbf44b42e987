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

// fix bounds the reference clock by the local one. All readings count from the
// run's start, and the reference is the clock of share 0.
type fix struct {
	at        time.Duration // A local reading.
	low, high time.Duration // The reference then read between at+low and at+high.
}

// roundTrip is what we learn from a peer that, at some moment between our
// readings sent and received, knew the reference to lie in [earliest, latest].
func roundTrip(sent, received, earliest, latest time.Duration) fix {
	return fix{received, earliest - received, latest - sent + drift(received-sent)}
}

func drift(over time.Duration) time.Duration { return over.Abs()/driftDivisor + 1 }

// carried returns what f still says at another moment, earlier or later.
func (f fix) carried(to time.Duration) fix {
	return fix{to, f.low - drift(to-f.at), f.high + drift(to-f.at)}
}

// narrowed returns f with what another fix adds to it.
func (f fix) narrowed(by fix) fix {
	by = by.carried(f.at)
	return fix{f.at, max(f.low, by.low), min(f.high, by.high)}
}

// offsets is all that one machine has learnt of the reference clock.
type offsets struct {
	isReference bool
	fixes       []fix // In order of time, each narrowed by those before it.
	// broken is set once two fixes contradict each other: a clock jumped, or
	// drifted more than we allow. Then none of them can be believed.
	broken bool
}

func (o *offsets) add(f fix) {
	if n := len(o.fixes); n > 0 {
		f = f.narrowed(o.fixes[n-1])
	}
	o.fixes, o.broken = append(o.fixes, f), o.broken || f.low > f.high
}

func (o *offsets) known() bool { return o.isReference || len(o.fixes) > 0 && !o.broken }

// settle lets hindsight narrow each fix by those after it.
func (o *offsets) settle() {
	for i := len(o.fixes) - 2; i >= 0; i-- {
		o.fixes[i] = o.fixes[i].narrowed(o.fixes[i+1])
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
	next, _ := slices.BinarySearchFunc(o.fixes, local, func(f fix, t time.Duration) int { return cmp.Compare(f.at, t) })
	f := o.fixes[max(next-1, 0)].carried(local).narrowed(o.fixes[min(next, len(o.fixes)-1)])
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
