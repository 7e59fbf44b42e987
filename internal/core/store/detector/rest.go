package detector

import (
	"maps"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/store/grant"
	"github.com/ledgerline/tso/internal/core/view"
)

// An idle server announces a rest with each renewal, and that time does not count as silence. Nor does it count as a time in which
// this member has heard the server: either might have been cut off.
//
// Once somebody waits for an idle server, the member rouses it. That ends the rest, and the server is then judged as if it had just
// asked for the short lease of a busy one. spec/rests.pml models this.

// Awake returns the moment from which a server's silence counts. It lies ahead while the server rests.
func (c *Server) Awake() clock.Instant { return c.Heard.Add(c.rest) }

// Resting reports whether a server may still be in the rest that it has announced.
func (c *Server) Resting(now clock.Instant) bool {
	return c.rest > 0 && c.roused > 0 && c.Awake().Within(lease.Interval(c.Length), now)
}

// BeingRoused reports whether a server has been roused, may be resting all the same, and still has time to answer.
func (j Judge) BeingRoused(c *Server) bool {
	return c.wasRoused() && c.Heard.Within(lease.Rest+lease.Interval(lease.AdaptiveCap), j.now) && j.silenceOf(c, fleetHealth{}) <= c.Length
}

// InSilentZones returns the resting servers of each zone in which several are overdue, and none has been heard since those fell
// due. Such a zone has most likely been lost. Left to their rests, its servers would fail over one by one, in over a second.
func (j Judge) InSilentZones() (resting []*Server) {
	var overdue []*Server
	for _, c := range j.all {
		if c.roused == 0 || c.Awake().Within(lease.Overdue(c.Length), j.now) || j.retryRests(c) == 0 {
			continue
		}
		if s := j.Record(c); s != nil && s.State == view.Live && j.silenceOf(c, fleetHealth{}) > lease.Overdue(c.Length) {
			overdue = append(overdue, c)
		}
	}
	if len(overdue) <= allowance {
		return nil
	}
	heard, missing := map[string]clock.Instant{}, map[string]int{}
	for _, c := range j.all {
		if s := j.Record(c); s != nil {
			heard[s.Zone] = max(heard[s.Zone], c.Heard)
		}
	}
	for _, c := range overdue {
		if zone := j.Record(c).Zone; heard[zone] < c.Awake().Add(lease.Interval(c.Length)) {
			missing[zone]++
		}
	}
	maps.DeleteFunc(missing, func(zone string, n int) bool {
		return n <= allowance || j.restersHeardAfter(heard[zone]) < zoneWitnesses
	})
	for _, c := range j.all {
		if s := j.Record(c); s != nil && c.roused != 0 && missing[s.Zone] > 0 {
			resting = append(resting, c)
		}
	}
	return resting
}

// zoneWitnesses is how many resting servers must have been heard on time since any of a silent zone. A fleet may rest in step, and
// be late together. By chance, so many renewals in a row miss one zone of three once in 17,000 times.
const zoneWitnesses = 24

func (j Judge) restersHeardAfter(moment clock.Instant) (n int) {
	for _, c := range j.all {
		if c.roused != 0 && c.punctual && c.Heard > moment {
			n++
		}
	}
	return n
}

func (c *Server) wasRoused() bool { return c.rest > 0 && c.roused == 0 && c.Round != 0 }

// TryRouse takes in that somebody waits for a server, or that it may have died. If it returns true, the server must be sent a Rouse.
func (j Judge) TryRouse(c *Server) bool {
	s := j.Record(c)
	if s == nil || s.State != view.Live || c.roused == 0 || j.now.Add(c.roused) >= c.Awake().Add(c.excused+c.Length+j.retryRests(c)) {
		return false
	}
	c.rest, c.Length, c.roused, c.excused = max(j.now.Sub(c.Heard), 1), c.roused, 0, 0
	return true
}

// WouldSleepThroughSickness reports whether a server has begun a rest that would make it seem to have recovered. A rest hides a silence
// from the members, and in a large fleet it hides most stalls from the server itself.
func (j Judge) WouldSleepThroughSickness(c *Server) bool {
	s := j.Record(c)
	if s == nil || c.rest == 0 {
		return false
	}
	if j.retryRests(c) == 0 {
		return j.hasLapsed(c, s)
	}
	return c.symptoms.Stalled > 0 && j.Health(s).Sick // Its silence is more likely a slow store's, which more renewals would not help.
}

// endRest is called first when a renewal has arrived. It leaves the time that the server has rested out of all that is being timed.
func (c *Server) endRest(arrived clock.Instant, renew *grant.Renewal) {
	if c.wasRoused() && renew.Idleness.Roused == 0 {
		c.hungUp = 0 // It has answered since.
	}
	c.punctual = c.roused != 0 && c.rest > 0 && c.Awake().Within(lease.Overdue(c.Length), arrived)
	if rested := min(c.rest, arrived.Sub(c.Heard)); rested > 0 {
		c.Heard, c.path.began, c.woke = c.Heard.Add(rested), c.path.began.Add(rested), arrived
		renew.Gap -= rested
	}
	c.rest = 0
}

// noteIdleness is called last. A server may learn of its registration, and begin to rest, before this member does.
func (c *Server) noteIdleness(s *view.Server, renew *grant.Renewal) {
	c.roused = 0
	if idle := renew.Idleness; (s == nil || s.Adaptive) && idle.Roused > 0 {
		c.roused, c.rest = max(idle.Roused, lease.Min), min(max(idle.Rest, 0), lease.Rest)
	}
	if renew.Round == 0 { // It has yet to see itself registered, so it has no lease to shorten.
		c.rest = min(max(renew.Idleness.Rest, 0), lease.Rest)
	}
}

// retryRests returns how much of an idle server's silence is explained by the rests that it takes after two lost rounds.
func (j Judge) retryRests(c *Server) time.Duration {
	if c.roused == 0 && c.Round != 0 || c.rest == 0 {
		return 0
	}
	return lease.RetryRests * min(c.rest, lease.LeastRest(len(j.catalog.Servers)))
}

// heardReadyFor returns for how long this member has heard a ready server without a break, or a rest.
func (j Judge) heardReadyFor(c *Server) time.Duration {
	if c.rest > 0 {
		return 0
	}
	return j.now.Sub(max(c.readinessSince, c.woke))
}
