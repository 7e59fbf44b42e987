package detector

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
)

// silenceBorne is the silence after which a server is suspected: the length of its lease. But where members are far apart, a
// dismissal takes three of their round trips to reach them all. A long lease is then borne for less, down to half of its length.
func silenceBorne(length, distance time.Duration) time.Duration {
	return max(length-3*distance, length/2, min(length, lease.TroubleCap))
}

// silentAt returns when a live server counts as silent, unless it renews first.
func (j Judge) silentAt(c *Server, s *view.Server, fleet fleetHealth) clock.Instant {
	silence := j.silenceOf(c, fleet)
	if j.hasHungUp(c, s) && !c.wasRoused() { // An idle server must first be reached, and wake.
		length := j.LeaseOf(c, s)
		return j.now.Add(lease.Interval(length) + lease.RetryInterval(length)/2 - silence)
	}
	borne := silenceBorne(j.leaseBorne(c, s, fleet.patient), fleet.distance)
	borne = max(borne, min(j.LeaseOf(c, s), borne)+j.retryRests(c))
	if c.amidQueues && s.Adaptive { // A server that has spent its CPU falls silent before its lease can follow, and the rest have no room.
		borne = max(borne, lease.AdaptiveCap)
	}
	if j.entryOf(c).leads == 0 { // Its dismissal would move nothing, and it may be the only server that some clients reach: see spared.
		borne = max(borne, patientSilence)
	}
	if slices.Contains(fleet.restarted, c.Address) { // Patience and long leases are for a process that may yet wake.
		borne = min(j.LeaseOf(c, s), lease.AdaptiveCap)
	}
	return j.allowForChanges(c, j.now.Add(borne+j.unread.length(j.now)-silence))
}

// noteLapse records a silence for which any primary would be dismissed. The catalog hears of no failure, and so begins no probation.
func (j Judge) noteLapse(c *Server, s *view.Server, fleet fleetHealth) {
	if j.entryOf(c).leads == 0 && j.silenceOf(c, fleet) >= max(j.LeaseOf(c, s), lease.AdaptiveCap)+j.retryRests(c) {
		c.lapsed = j.now
	}
}

// hasLapsed reports whether that probation would still last.
func (j Judge) hasLapsed(c *Server, s *view.Server) bool {
	if c.lapsed == 0 {
		return false
	}
	record := view.Server{Flaps: max(s.RecentFlaps(j.catalog.Time), 2)} // A first one is too short to meet a second pause.
	return stamp.Span(j.now.Sub(c.lapsed)) < record.Probation()
}

// silenceOf returns how much of a server's silence counts against it.
//
// Silence counts only for as long as some server has been ready. So after a dismissal there is a server
// to take over, and a cut at this member, which silences all servers alike, condemns none. A new process at the
// server's own address shows both things at once, however briefly it has been ready. The time need not be unbroken, or a
// member that stalls now and then would start its count afresh each time.
func (j Judge) silenceOf(c *Server, fleet fleetHealth) time.Duration {
	silence := min(j.now.Sub(c.Awake())-c.excused, j.now.Sub(c.Registered))
	if slices.Contains(fleet.restarted, c.Address) {
		return silence
	}
	return min(silence, max(fleet.longestReady, j.hearing.total-c.hearingAtHeard-c.rest))
}

// NoteHangUp records that the process at an address has closed its connection to this member, or that its kernel has.
func (d *Detector) NoteHangUp(now clock.Instant, address ids.Address) {
	for _, c := range d.all {
		if c.Address == address {
			c.hungUp = now
		}
	}
}

// hasHungUp reports whether a server's connection was closed as its renewals ended. Neither a stall nor an overload does that, but
// the death of its process does. So one missing renewal is then enough, unless an operator has fixed the silence to be borne.
func (j Judge) hasHungUp(c *Server, s *view.Server) bool {
	return s.Adaptive && c.hungUp != 0 && c.Heard.Sub(c.hungUp) < lease.RetryInterval(lease.Min)
}

// hearingTime adds up the time in which this member has heard some server that was ready.
type hearingTime struct {
	total time.Duration
	until clock.Instant // The end of the latest time that is counted.
}

func (w *hearingTime) add(from, to clock.Instant) {
	w.total, w.until = w.total+max(to.Sub(max(from, w.until)), 0), max(w.until, to)
}

// ExcuseStall keeps the time by which a tick is late from counting as any server's silence. This member was not
// running then, and renewals may be waiting in its socket.
//
// Once the member has run through a long silence, it would have read those. So the time that it ran since the last tick
// then takes as much off the excuse. Otherwise brief stalls would add up to seconds under a long lease.
func (d *Detector) ExcuseStall(now, due clock.Instant, ran time.Duration) {
	for _, c := range d.all {
		c.excused += max(now.Sub(max(due, c.Awake())), 0)
		if now.Sub(c.Awake())-c.excused > lease.Timeout(lease.TroubleCap) {
			c.excused = max(c.excused-ran, 0)
		}
	}
}
