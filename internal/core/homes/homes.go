// Package homes finds the tenants whose clients are in one zone, which is then the tenant's home. A tenant whose primary is
// outside its home is a stray. Each server tracks the tenants that it serves, and reports its strays to the balancer.
//
// Zones are given as their wire.ZoneTag, and zero stands for an unknown zone. Start with Tracker.Note.
package homes

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

const (
	// A zone is a tenant's home once it has won firstStreak intervals in a row, of those in which the tenant asked at all.
	// That is little evidence, but a move costs each client only one redirect. Whenever the evidence proves misleading, the
	// streak must be streakGrowth times as long, so a tenant with clients in several zones soon stays where it is.
	firstStreak   = 2
	streakGrowth  = 4
	longestStreak = 32

	// Of tenants with clients everywhere, up to half begin a streak by chance. So where over waryShare of first wins are not
	// repeated, every tenant is doubted from the start. That share is taken over about trialMemory tenants.
	waryShare   = 0.4
	trialMemory = 256

	// generation is how many tenants a Tracker remembers at least. It remembers twice as many at most.
	generation = 1 << 15
	// rateMemory is the weight that a tenant's earlier intervals keep in its rate, at each new one.
	rateMemory = 0.75
)

// Vote finds the zone that most of an interval's requests came from, by Boyer and Moore's majority vote.
type Vote struct {
	total, lead uint32
	zone        uint16
	known       bool // Some request's zone was.
}

// Add counts some requests from a zone.
func (v *Vote) Add(zone uint16, requests uint32) {
	v.total, v.known = v.total+requests, v.known || zone != 0
	switch {
	case zone == v.zone:
		v.lead += requests
	case requests > v.lead:
		v.zone, v.lead = zone, requests-v.lead
	default:
		v.lead -= requests
	}
}

// winner returns the zone that has won clearly, or zero. One with three quarters of the requests always has, and one
// with under half never.
func (v *Vote) winner() uint16 {
	if 2*uint64(v.lead) < uint64(v.total) {
		return 0
	}
	return v.zone
}

// record is what a Tracker knows of a tenant.
type record struct {
	tenant ids.TenantID
	asked  clock.Instant // The end of the last interval with a request.

	requests, seconds float32 // Decaying sums, whose ratio is the rate.

	zone           uint16 // The last to win an interval.
	streak, needed uint8
	tried          bool // Its first win has been followed by another interval.
	listed         bool // In one of Tracker.strays.
}

func (r *record) rate() float32 { return r.requests / r.seconds }

// doubt ends the streak, and demands a longer one.
func (r *record) doubt() { r.streak, r.needed = 0, min(r.needed*streakGrowth, longestStreak) }

// Tracker follows the tenants of one server. Its work and memory follow the tenants that ask, and whose zones are known.
type Tracker struct {
	Zone uint16 // The server's.

	recent, older    map[ids.TenantID]*record
	strays           []*strayList // One for each home.
	trials, failures float32      // Decaying counts of tenants' first wins, and of those that were not repeated.
}

func (t *Tracker) hasHome(r *record) bool {
	wary := t.failures > waryShare*(t.trials+firstStreak*streakGrowth) // A few tenants say little of the rest.
	return r.streak >= r.needed && (!wary || r.streak >= firstStreak*streakGrowth)
}

func (t *Tracker) noteTrial(repeated bool) {
	const kept = 1 - 1.0/trialMemory
	t.trials, t.failures = kept*t.trials+1, kept*t.failures
	if !repeated {
		t.failures++
	}
}

// Note takes in a tenant's requests of the interval that has just ended.
func (t *Tracker) Note(now clock.Instant, interval time.Duration, tenant ids.TenantID, vote Vote) {
	r := t.recent[tenant]
	if vote.total == 0 || r == nil && !vote.known {
		return
	}
	if r == nil {
		r = t.remember(tenant, now.Add(-interval))
	}
	r.requests = rateMemory*r.requests + float32(vote.total)
	r.seconds, r.asked = rateMemory*r.seconds+float32(now.Sub(r.asked).Seconds()), now

	winner := vote.winner()
	if r.streak == 1 && !r.tried {
		r.tried = true
		t.noteTrial(winner == r.zone)
	}
	if winner == 0 {
		r.streak = 0
		return
	}
	if r.zone != 0 && r.zone != winner {
		r.doubt()
	}
	r.zone, r.streak = winner, min(r.streak+1, longestStreak)
	if t.hasHome(r) && r.zone != t.Zone && !r.listed {
		t.straysFrom(r.zone).add(r)
	}
}

// remember puts a tenant in the recent generation. A new record's rate counts from since.
func (t *Tracker) remember(tenant ids.TenantID, since clock.Instant) *record {
	r := t.older[tenant]
	if r == nil {
		r = &record{tenant: tenant, asked: since, needed: firstStreak}
	}
	if t.recent == nil || len(t.recent) == generation {
		t.older, t.recent = t.recent, map[ids.TenantID]*record{}
	}
	t.recent[tenant] = r
	return r
}
