package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// behindLimit is how long a server may lag the catalog, and so hold up a transfer, and still be well.
	behindLimit = 2 * time.Second
	// maxUnwell is the longest that a server may renew without being able to serve.
	maxUnwell = time.Second
	// When a crowd of servers is unwell at once the cause is likely load, which deposing them
	// would only pass on to the rest, one after another. They get longer to recover.
	crowd         = 3
	crowdPatience = 3 * time.Second

	// fenceInterval spaces repeats of one confirmation.
	fenceInterval = 100 * time.Millisecond

	contactTimeout = 10 * time.Second
	maxContacts    = 2 * ids.MaxServers
)

// contacts are the incarnations that this member hears from, or ought to.
type contacts struct {
	byIncarnation map[ids.Incarnation]*contact
	all           []*contact // In a fixed order.
	swept         clock.Instant
	crowded       clock.Instant // When a crowd of them was last unwell.
	excused       clock.Instant // Until then nobody is suspected.
	excusedSince  clock.Instant // Zero once they have been judged again.
}

// excuse allows for renewals waiting behind a change as it goes out to every server. To revoke them
// for that would be a large change too, and so on for ever. No stream of changes can hide a death for long.
func (c *contacts) excuse(now clock.Instant, transit time.Duration) {
	c.excusedSince = cmp.Or(c.excusedSince, now)
	c.excused = min(max(c.excused, now.Add(transit)), c.excusedSince.Add(maxTransit))
}

type contact struct {
	address     ids.Address
	incarnation ids.Incarnation

	registered clock.Instant // When we learned that it had. It answers for nothing earlier.
	stopped    bool          // It has said that it will never issue again.

	round     lease.Round // The latest that it has sent.
	completed lease.Round // The latest that it has said a majority granted.
	loss      loss
	heard     clock.Instant
	well      bool
	since     clock.Instant // Since when it has been steadily well, or steadily not.

	// unwell is how long it had been so when last heard, less the time that it was well in between.
	// A server that loses half its messages is never unwell for long on end.
	unwell   time.Duration
	faltered clock.Instant // See successors.go.

	view     ids.Position // What it says it has seen.
	owed     ids.Position // What it must reach to count as keeping up.
	keptUp   clock.Instant
	fenced   ids.Revision // The last confirmation that we passed on.
	fencedAt clock.Instant

	follows  bool         // It takes its deltas from us.
	sent     ids.Position // How far we have sent them.
	resendAt clock.Instant

	clock wallReading // Only asked for while the members' clocks disagree.

	// For the chronicle.
	rate     uint64 // In its latest report.
	reported clock.Instant
	failing  clock.Instant // When it was last well, once its revocation has begun.
	led      int           // Its groups then.
}

// silenceLimit is the silence after which an incarnation is suspected. It is just
// short of the lease, so that Revoking is in the log by the time grants run out.
func silenceLimit(length time.Duration) time.Duration { return length * 9 / 10 }

// patienceWith is how long a server with a lease of some length may be unwell.
func patienceWith(length time.Duration) time.Duration { return min(2*length, maxUnwell) }

func (m *Member) contact(address ids.Address, incarnation ids.Incarnation) *contact {
	c := m.contacts.byIncarnation[incarnation]
	if c == nil {
		c = &contact{address: address, incarnation: incarnation, heard: m.now, since: m.now, keptUp: m.now}
		m.contacts.byIncarnation[incarnation] = c
		m.contacts.all = append(m.contacts.all, c)
	}
	return c
}

// expect starts the count of a server's silence, in case it never renews.
func (m *Member) expect(s *catalog.Server) {
	if s.State != catalog.Revoked {
		c := m.contact(s.Address, s.Incarnation)
		c.address, c.registered = s.Address, cmp.Or(c.registered, m.now)
	}
}

func (m *Member) renewed(from ids.Address, renew *msg.Renew) {
	m.witness(renew.Committed)
	known := m.contacts.byIncarnation[renew.Incarnation]
	if known == nil && len(m.contacts.all) >= maxContacts || known != nil && known.address != from {
		return
	}
	c, s := m.contact(from, renew.Incarnation), m.catalog.Incarnation(from, renew.Incarnation)
	if renew.Completed < c.completed {
		// Either this renewal is late, or the server was restored from a snapshot and must never have its lease again. It knows which.
		m.send(from, &msg.Message{Grant: &msg.Grant{Incarnation: renew.Incarnation, Completed: c.completed}})
		return
	}
	if c.round != 0 && renew.Round <= c.round {
		return // Late copies of a dead server's renewals must not keep its lease alive.
	}
	if c.round != 0 {
		c.loss.note(renew.Round-c.round-1, m.now.Sub(c.heard), lease.Interval(m.leaseOf(s)))
	}
	c.round, c.completed, c.stopped = renew.Round, renew.Completed, c.stopped || renew.Stopped
	c.view, c.follows = ids.Later(c.view, renew.View), renew.Follow
	transit := m.transitFor(c)
	m.observe(c, s, renew.Ready, transit)
	m.askClock(c)
	if !m.serving() {
		return
	}
	grant := &msg.Grant{
		Incarnation: renew.Incarnation, Revoking: s != nil && s.State == catalog.Revoking,
		Changed: m.catalog.Changed, CanCommit: m.led(), Time: m.time(), Transit: transit,
	}
	if !renew.Isolated && !m.putsOffRestart(m.leaseOf(s)) && m.grantor.Grant(m.now, s) {
		grant.Round, grant.Nonce = renew.Round, renew.Nonce
	}
	m.send(from, &msg.Message{Grant: grant})
	if c.follows {
		m.catchUp(c)
		m.passFence(c)
	}
}

func (m *Member) leaseOf(s *catalog.Server) time.Duration {
	if s == nil {
		return m.config.Lease
	}
	return s.Lease
}

func (m *Member) observe(c *contact, s *catalog.Server, well bool, transit time.Duration) {
	if !c.view.Before(c.owed) {
		c.owed, c.keptUp = m.catalog.Changed, m.now.Add(transit)
	}
	well = well && c.keptUp.Within(behindLimit, m.now) && (s == nil || s.State == catalog.Live)
	if elapsed := m.now.Sub(c.heard); c.well {
		c.unwell = max(min(c.unwell, patienceWith(m.leaseOf(s)))-elapsed, 0)
	} else {
		c.unwell += elapsed
	}
	if m.faltering(c, s) {
		c.faltered = m.now
	}
	if well != c.well || well && !m.steadilyHeard(c, s) {
		c.well, c.since = well, m.now
	}
	c.heard = m.now
}

func (m *Member) steadilyHeard(c *contact, s *catalog.Server) bool {
	return c.heard.Within(silenceLimit(m.leaseOf(s))/2, m.now)
}

// proposed passes a proposal on, less any claim against a primary that has just gone
// silent here too: that one is dead or paused, and its lease decides what becomes of it.
func (m *Member) proposed(p catalog.Proposal) {
	if p.Claim != nil {
		p.Claim = slices.DeleteFunc(slices.Clone(p.Claim), func(claim catalog.Claim) bool {
			g := m.catalog.Groups[claim.Group]
			return g == nil || g.Primary == "" || m.fallingSilent(m.catalog.Servers[g.Primary])
		})
		if len(p.Claim) == 0 {
			return
		}
	}
	m.forward(&catalog.Command{Proposal: &p})
}

// fallingSilent reports whether a server has missed two renewals, but could not have been revoked for it yet.
func (m *Member) fallingSilent(s *catalog.Server) bool {
	c := m.contact(s.Address, s.Incarnation)
	return c.round != 0 && !c.heard.Within(3*lease.Interval(s.Lease), m.now) && c.heard.Within(lease.Outlast(s.Lease), m.now)
}

// passFence tells the catalog that a primary has seen its seals.
func (m *Member) passFence(c *contact) {
	seen := c.view.Revision
	if ids.EraOf(c.view.Term) != m.catalog.Era {
		return
	}
	waiting := slices.ContainsFunc(m.catalog.Transfers, func(t *catalog.Transfer) bool {
		fresh := t.Sealed > c.fenced || !c.fencedAt.Within(fenceInterval, m.now)
		return t.Sealed != 0 && t.Sealed <= seen && fresh && m.catalog.Groups[t.Source].Primary == c.address
	})
	if waiting {
		c.fenced, c.fencedAt = seen, m.now
		m.forward(&catalog.Command{Proposal: &catalog.Proposal{Server: c.address, Incarnation: c.incarnation, Fenced: seen}})
	}
}

// judge returns the incarnations that this member would revoke, and those that it has released.
//
// A server is suspected only if another has been well for as long as it has been
// ill. So revoking always lets someone serve, and a stall or a cut of our own,
// which silences all servers alike, deposes none.
func (m *Member) judge() (suspects, released []ids.Incarnation) {
	m.sweepContacts()
	if m.now >= m.contacts.excused {
		m.contacts.excusedSince = 0
	}
	var longestWell time.Duration
	unwell, lossless := 0, 0
	for _, c := range m.contacts.all {
		switch s := m.catalog.Incarnation(c.address, c.incarnation); {
		case !m.steadilyHeard(c, s):
		case c.well:
			longestWell = max(longestWell, m.now.Sub(c.since))
			if c.loss < clearShare && !c.since.Within(maxUnwell, m.now) {
				lossless++
			}
		default:
			unwell++
		}
	}
	if unwell >= crowd {
		m.contacts.crowded = m.now
	}
	networkWorks := lossless*clearOneIn >= len(m.catalog.Servers)
	inCrowd := m.contacts.crowded.Within(maxUnwell, m.now) // Or its last two would be deposed as it recovered.
	for _, c := range m.contacts.all {
		switch s := m.catalog.Incarnation(c.address, c.incarnation); {
		case s == nil:
		case s.State == catalog.Revoking && (c.stopped || m.now >= m.grantor.Release(s)):
			released = append(released, c.incarnation)
		case s.State == catalog.Revoking:
			m.tickAt = min(m.tickAt, m.grantor.Release(s))
		case s.State == catalog.Live && m.now >= m.contacts.excused && (m.ill(c, s, longestWell, inCrowd) || networkWorks && c.loss.excessive(inCrowd)):
			suspects = append(suspects, c.incarnation)
		}
	}
	return suspects, released
}

func (m *Member) ill(c *contact, s *catalog.Server, longestWell time.Duration, inCrowd bool) bool {
	patience := patienceWith(s.Lease)
	if inCrowd {
		patience = crowdPatience
	}
	most := min(longestWell, m.now.Sub(c.registered))
	silent := min(m.now.Sub(c.heard), most) >= silenceLimit(s.Lease)
	unwell := !c.well && min(c.unwell+m.now.Sub(c.heard), most) >= patience
	behind := min(c.heard.Sub(c.keptUp), most) >= behindLimit
	return silent || unwell || behind
}

func (m *Member) sweepContacts() {
	if !m.contacts.swept.TryReset(time.Second, m.now) {
		return
	}
	m.grantor.Sweep(m.now)
	m.contacts.all = slices.DeleteFunc(m.contacts.all, func(c *contact) bool {
		s := m.catalog.Incarnation(c.address, c.incarnation)
		gone := (s == nil || s.State == catalog.Revoked) && !c.heard.Within(contactTimeout, m.now)
		if gone {
			delete(m.contacts.byIncarnation, c.incarnation)
		}
		return gone
	})
}

// Hears reports whether the live server at an address is renewing its lease on time.
func (m *Member) Hears(now clock.Instant, address ids.Address) bool {
	s := m.catalog.Servers[address]
	if s == nil || s.State != catalog.Live {
		return false
	}
	c := m.contacts.byIncarnation[s.Incarnation]
	return c != nil && c.heard.Within(missedRenewals*lease.Interval(s.Lease), now)
}

// missedRenewals is how many make a server seem gone. Nothing is revoked on so little.
const missedRenewals = 3
