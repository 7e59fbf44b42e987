package detector

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
)

// Many servers fall silent at once when their zone, rack or host is lost, and also in an overload. The two leave different evidence.
// An overload builds up: its servers lose grants before they fall silent, and so do the others, which carry the same load.
// A lost server stops abruptly, in good health, and the others stay calm.

// togetherSilence is borne of servers that stop together. It is several leases, since a needless failover of so many costs more than
// one server's, and they may all have stalled over the same work.
const togetherSilence = 4 * lease.Min

// NoteSilentMembers takes in the zones of the members that have just fallen silent. A member does none of the servers' work, so if those
// of its zone have stopped with it, the cause is the place that they share.
func (d *Detector) NoteSilentMembers(zones []string) { d.silentZones = zones }

// lastSeenHealthy reports whether a server's latest renewals showed no trouble.
func (c *Server) lastSeenHealthy() bool { return c.Ready && c.bad <= degradedMargin }

// stoppedAbruptly reports whether a server has gone from health to silence.
func (j Judge) stoppedAbruptly(c *Server) bool {
	return c.lastSeenHealthy() && !j.renewsOnTime(c, j.Record(c))
}

// overduePrimaries counts the primaries that have stopped renewing, but are not yet among the doubted. Servers renew at different
// moments, so the first few of many that stop together would otherwise pass for lone failures. Servers in trouble have
// leases of very different lengths, so if one of those is doubted, the others count without being overdue yet.
func (j Judge) overduePrimaries(doubted []*Server) (n int) {
	troubled := func(c *Server) bool { return c.worseSince != 0 }
	shared := slices.ContainsFunc(doubted, troubled)
	for _, c := range j.all {
		s := j.Record(c)
		overdue := s != nil && s.State == view.Live && (!j.renewsOnTime(c, s) || shared && troubled(c)) && j.retryRests(c) == 0
		if overdue && j.catalog.Leads(s.Address) > 0 && !slices.Contains(doubted, c) {
			n++
		}
	}
	return n
}

// stoppedTogether returns those of the doubted servers that have stopped abruptly, unless the fleet shows signs of an overload or
// would be brought into one. So the calm servers must outnumber those in trouble, and be no fewer than those whose load they would
// inherit, among which are some that were dismissed just now.
func (j Judge) stoppedTogether(doubted []*Server, justDismissed int) []*Server {
	stopped := slices.DeleteFunc(slices.Clone(doubted), func(c *Server) bool { return !j.stoppedAbruptly(c) })
	live, calm := 0, 0
	for _, c := range j.all {
		if s := j.Record(c); s != nil && s.State == view.Live {
			live++
			if c.lastSeenHealthy() && j.renewsOnTime(c, s) {
				calm++
			}
		}
	}
	if troubled := live - calm - len(stopped); calm <= troubled || calm < len(stopped)+justDismissed {
		return nil
	}
	return stopped
}

// silentTogetherAt returns when servers that have stopped together will have been borne for long enough. They are all suspected at
// one moment, so that they share their log entries. If they are of one zone and a member there has stopped too, they get two leases: the store
// needs about that long to replace a leader. On machines whose delays have made leases long, that is no sooner.
func (j Judge) silentTogetherAt(stopped []*Server, fleet fleetHealth) clock.Instant {
	elsewhere := func(c *Server) bool { return j.Record(c).Zone != j.Record(stopped[0]).Zone }
	mayShare := func(zone string) bool { return zone == "" || zone == j.Record(stopped[0]).Zone } // A member need not be told its zone.
	at, placeFailed := clock.Never, len(stopped) > 0 && slices.ContainsFunc(j.silentZones, mayShare) && !slices.ContainsFunc(stopped, elsewhere)
	for _, c := range stopped {
		borne := togetherSilence
		if placeFailed {
			borne = min(borne, 2*j.LeaseOf(c, j.Record(c)))
		}
		at = min(at, j.now.Add(borne+j.unread.length(j.now)-j.silenceOf(c, fleet)))
	}
	return at
}

// ExpectsFailover reports whether some servers had stopped together, at the last judgement. The store will soon need a leader then.
func (d *Detector) ExpectsFailover() bool { return d.expectsFailover }

func incarnationsOf(servers []*Server) (incarnations []ids.Incarnation) {
	for _, c := range servers {
		incarnations = append(incarnations, c.Incarnation)
	}
	return incarnations
}
