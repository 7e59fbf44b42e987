package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// Status is the cluster as one member sees it. It shares no memory that the member will change.
type Status struct {
	Cluster  ids.ClusterID
	Self     ids.Address
	Leader   ids.Address // Empty while there is none.
	Members  []MemberStatus
	Revision ids.Revision
	Version  version.Cluster
	Lease    time.Duration // The longest that a live server has last asked for, or the cap if none is live.

	MemberChange string // What an operator's change of members is waiting for, if one is.

	Witnesses []Witness

	Time        stamp.Timestamp // The store's time or, if no majority is heard, this member's wall clock.
	ClockOffset time.Duration   // How far this member's wall clock is ahead of Time.
	SaveTime    time.Duration   // How long this member's last write took, or the one under way if that is longer.

	Servers        []ServerStatus
	Groups         []GroupStatus
	Transfers      []catalog.Transfer
	Offsets        []catalog.Offset
	LeastOffset    stamp.Timestamp
	Limits         map[ids.TenantID]catalog.Rates
	Throttled      []msg.Throttled // The tenants that were refused in about the last second, for taking too much.
	BalancerPaused bool

	Samples       []Sample
	Failovers     []Failover
	FailoverCount uint64
}

// MemberStatus is one member of the store.
type MemberStatus struct {
	Address   ids.Address
	Reachable bool
	Voter     bool          // Reachable, proven, and counted toward majorities.
	Build     version.Build // As last heard, or zero if the member has not been heard.

	Joining, Leaving bool
}

// ServerStatus is one timestamp server.
type ServerStatus struct {
	catalog.Server
	Alive     bool          // Live, and heard from lately.
	Ready     bool          // Alive, says that it can serve, and keeps up with the catalog.
	Length    time.Duration // Of the lease that the server last asked for, or that --lease has fixed.
	Silence   time.Duration // The time since the server's last renewal.
	Primaries int           // How many groups the server is primary of.
	Rate      float64       // Requests a second, over those groups.
}

// GroupStatus is one group.
type GroupStatus struct {
	catalog.Group
	Tenants []ids.TenantID
	Rate    float64 // Requests a second.
}

// NotLeaderError refuses an operation at a member that cannot propose it now. The operation may or may not have begun,
// and is safe to repeat.
type NotLeaderError struct {
	Leader   ids.Address // Empty if this member knows of no other.
	Outsider bool        // The process is not a member, and Leader is only some member.
}

func (e *NotLeaderError) Error() string {
	if e.Outsider {
		return "this process is not one of the store's members, but " + string(e.Leader) + " is"
	}
	if e.Leader == "" {
		return "the store has no leader"
	}
	return "the store's leader is " + string(e.Leader)
}

// Serving reports whether this member is proven, and no restart of the store is under way.
func (m *Member) Serving() bool { return m.serving() }

// Ready returns nil if this member is serving and knows of a leader, or else an error that says what it is waiting
// for.
func (m *Member) Ready() error {
	_, doubt := m.latestTime()
	switch {
	case m.Outsider():
		return m.outsiderError()
	case m.hearsRival():
		return fmt.Errorf("this member grants no leases, because it hears a second store of its cluster: %s", describe(m.Witnesses()))
	case !m.serving() && len(m.committingPeers()) == 0 && len(m.Witnesses()) > 0:
		return fmt.Errorf("the store waits, because it lacks what running processes remember: %s", describe(m.Witnesses()))
	case !m.serving() && doubt > 0:
		return fmt.Errorf("the store must restart, a member is missing, and the others' clocks disagree: it waits %v, unless most servers' clocks decide or the wrong clock is put right", doubt.Round(time.Second))
	case !m.start.proven:
		return fmt.Errorf("this member is not proven yet: %s", m.joinWait())
	case !m.serving():
		return errors.New("the store is restarting")
	case m.role.leader == nil:
		return errors.New("the store has no leader")
	}
	return nil
}

// joinWait says what a member that is not proven is waiting for.
func (m *Member) joinWait() string {
	silent := m.addresses(func(p *peer) bool { return m.latest.Has(p.address) && !m.reachable(p) })
	switch {
	case len(m.committingPeers()) > 0:
		return "it is waiting to join the others"
	case m.stale():
		return fmt.Sprintf("its disk is from before a change of members, so it waits for a log from one of %v", m.latest.Members)
	case m.cluster == 0 && m.count(func(p *peer) bool { return p.otherPeers }) > 0:
		return "it has found no cluster, and can form none with members whose --peers differ from its own; its log names them"
	case len(silent) > 0:
		return fmt.Sprintf("it is waiting to join the others, and cannot exchange heartbeats with %v", silent)
	case m.cluster == 0 && !m.mayForm():
		return fmt.Sprintf("no cluster has formed for it to join, and a new one needs 3 or 5 --peers, not %d", len(m.config.Peers))
	}
	return "it is waiting for the others to elect a leader, or for enough disks to restart the store from"
}

// Status describes the cluster. Unlike other methods it is called outside any event, and passes its reads of the member
// to run, which must execute each as an event. The reads are short and only copy, so other events wait little.
func (m *Member) Status(run func(event func(now clock.Instant))) (status Status) {
	copied := m.copyGroups(run)
	run(func(now clock.Instant) {
		m.refreshCopy(copied)
		status = m.statusWithoutGroups(now)
	})
	status.Groups = slices.Collect(maps.Values(copied.groups))
	return status.sortAndSum()
}

func (m *Member) statusWithoutGroups(now clock.Instant) Status {
	m.now = now
	c, past := m.catalog, &m.stats
	status := Status{
		Cluster: c.Cluster, Self: m.self.address, Revision: c.Applied.Revision, BalancerPaused: c.BalancerPaused,
		Time: m.bestTime(), ClockOffset: m.self.heartbeat.Wall.Time().Add(now.Sub(m.ticked)).Sub(m.bestTime().Time()), SaveTime: m.log.syncTime(now),
		Samples: slices.Clone(past.samples), Failovers: slices.Clone(past.failovers), FailoverCount: past.failoverCount,
		Offsets: slices.Collect(maps.Values(c.Offsets)), LeastOffset: c.LeastOffset, Version: c.Version,
		Limits: maps.Clone(c.Limits),
	}
	for _, server := range m.contacts.all {
		if server.reported.Within(loadReportTTL, now) {
			status.Throttled = append(status.Throttled, server.throttled...)
		}
	}
	if m.role.leader != nil && m.serving() {
		status.Leader = m.role.leader.address
	}
	for _, address := range m.latest.Followers() {
		p := m.peerAt(address)
		status.Members = append(status.Members, MemberStatus{
			Address: address, Reachable: m.reachable(p), Voter: m.voter(p) && m.latest.Has(address),
			Joining: address == m.latest.Joining, Leaving: address == m.latest.Leaving, Build: p.heartbeat.Build,
		})
	}
	status.MemberChange, status.Witnesses = m.memberChangeWait(), m.Witnesses()
	for _, s := range c.Servers {
		if !s.LongGone(status.Time) {
			status.Servers = append(status.Servers, m.serverStatus(s))
		}
	}
	for _, s := range status.Servers {
		if s.State == catalog.Live {
			status.Lease = max(status.Lease, s.Length)
		}
	}
	status.Lease = cmp.Or(status.Lease, m.config.leaseCap())
	for _, t := range c.Transfers {
		status.Transfers = append(status.Transfers, *t)
	}
	return status
}

func (s Status) sortAndSum() Status {
	slices.SortFunc(s.Groups, func(a, b GroupStatus) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortFunc(s.Servers, func(a, b ServerStatus) int { return cmp.Compare(a.Address, b.Address) })
	slices.SortFunc(s.Offsets, func(a, b catalog.Offset) int { return cmp.Compare(a.Tenant, b.Tenant) })
	primaries, rates := map[ids.Address]int{}, map[ids.Address]float64{}
	for _, g := range s.Groups {
		primaries[g.Primary]++
		rates[g.Primary] += g.Rate
	}
	for i, server := range s.Servers {
		s.Servers[i].Primaries, s.Servers[i].Rate = primaries[server.Address], rates[server.Address]
	}
	return s
}

func (m *Member) serverStatus(s *catalog.Server) ServerStatus {
	c := m.contacts.byIncarnation[s.Incarnation]
	if c == nil {
		return ServerStatus{Server: *s, Length: s.Lease, Silence: m.bestTime().Time().Sub(s.Since.Time())}
	}
	alive := s.State == catalog.Live && c.heard.Within(s.Lease, m.now)
	length := s.Lease
	if s.Adaptive {
		length = m.leaseOf(c, s)
	}
	return ServerStatus{Server: *s, Alive: alive, Ready: alive && c.ready, Length: length, Silence: m.now.Sub(c.heard)}
}
