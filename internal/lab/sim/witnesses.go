package sim

import (
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// This file judges restarts of the store, and the forming of a new one. It uses three terms.
//
//   - A change of members is settled once every disk has saved it or has been declared destroyed. The forming of the
//     cluster counts as the first such change.
//   - The real store is the one whose log holds every settled change. Another store is a second store, which old disks
//     have restarted from an earlier membership, or another cluster altogether.
//   - A witness against a log is a running process that remembers a committed entry which that log lacks.
//
// No log may be elected while a witness against it is in reach, and no process that knows of a settled change may go over
// to a store that lacks it.

// witnessTime is how long a witness must have been in reach, and have remembered the entry, for the judge to count it.
const witnessTime = time.Second

// lineage is the judge's own record of the real store's history. It rests on elections and catalogs, and on nothing that
// the processes tell one another.
type lineage struct {
	cluster      ids.ClusterID
	bases        map[uint64]ids.Position // For each term, where its leader's log ended at the election.
	offshoots    map[uint64]ids.Position // The same for second stores. Eras come from the clock, so a term may be in both.
	settled      []ids.Position          // The entries that made the settled changes, in order.
	Overruled    []*Machine              // The witnesses that an operator has overruled.
	declared     map[ids.Address]bool    // The disks that an operator has declared destroyed.
	secondValues []stamp.Timestamp       // The first value of each reply that a second store's process has sent.

	SecondStore, newCluster bool // Each is true once such a store has been elected, with no witness in reach.
}

// memory is what a process remembers of the real store.
type memory struct {
	started, woke time.Duration // When the process started, and when it last resumed.
	recent        []recall      // The last that is older than witnessTime, and all since.
	Candidacy     candidacy     // A member's latest.
	Elsewhere     bool          // The process now follows another store.
}

// candidacy is the term in which a member has asked for votes, and where its log ended then.
type candidacy struct {
	Term uint64
	log  ids.Position
}

// recall is what a process remembered from some moment on.
type recall struct {
	from      time.Duration
	committed ids.Position // The last entry that the process knew to be committed.
	logged    ids.Position // The last entry on its disk, if it has one.
	settled   ids.Position // The latest change that it had seen settled.
}

// NoteElection records where the log of a term's leader ended, in the real store or in a second one.
func (l *lineage) NoteElection(term uint64, log ids.Position, second bool) {
	if second {
		l.offshoots[term] = log
	} else {
		l.bases[term] = log
	}
}

// baseOf returns the entry after which an entry's term began. If both stores have that term, the entry counts as the real
// store's unless its revision is too low for that.
func (l *lineage) baseOf(entry ids.Position) ids.Position {
	base, isReal := l.bases[entry.Term]
	if offshoot, ok := l.offshoots[entry.Term]; ok && (!isReal || entry.Revision <= base.Revision) {
		return offshoot
	}
	return base
}

// shared returns the last entry that two logs have in common. A log is named by its last entry.
func (l *lineage) shared(a, b ids.Position) ids.Position {
	for a.Term != b.Term || l.baseOf(a) != l.baseOf(b) {
		if a.Term < b.Term {
			a, b = b, a
		}
		a = l.baseOf(a)
	}
	a.Revision = min(a.Revision, b.Revision)
	return a
}

func (l *lineage) Holds(log, entry ids.Position) bool { return l.shared(log, entry) == entry }

// lacksSettledChange reports whether a view lacks a settled change, of those that were made before a position.
func (l *lineage) lacksSettledChange(v *view.View, before ids.Position) bool {
	return slices.ContainsFunc(l.settled, func(change ids.Position) bool {
		return change.Before(before) && !l.Holds(v.Membership.Since, change)
	})
}

// isElsewhere reports whether a view, as of a position, is that of another store, and not merely behind the real one.
func (l *lineage) isElsewhere(v *view.View, at ids.Position) bool {
	if v.Cluster == 0 && l.newCluster && ids.EraOf(at.Term) != 0 {
		return !l.Holds(l.settled[0], at) // A cluster has no name until its first entries are applied.
	}
	return wire.Foreign(v.Cluster, l.cluster) || l.lacksSettledChange(v, at)
}

// noteMembership records the changes that the real store's next membership shows to be settled.
func (l *lineage) noteMembership(old, next view.Membership) {
	settle := func(change ids.Position) {
		if !slices.Contains(l.settled, change) {
			l.settled = append(l.settled, change)
		}
	}
	if next.Changes > old.Changes && old.Members != nil && l.Holds(next.Since, old.Since) {
		settle(old.Since) // One entry can settle a change and make the next.
	}
	if len(next.Unsaved) == 0 {
		settle(next.Since)
	}
}

// judgeMemory records what a process remembers after an event, and checks that it has not gone over to another store.
func (m *Machine) judgeMemory(v *view.View, committed ids.Position) {
	w, l, mem := m.World, &m.World.Judge.Lineage, &m.Memory
	before := mem.at(w.now)
	now := recall{from: w.now, committed: committed, settled: before.settled}
	if m.Drive != nil {
		now.logged = m.Drive.Last
	}
	if before.committed == now.committed && before.logged == now.logged {
		return
	}
	for len(mem.recent) > 1 && mem.recent[1].from <= w.now-witnessTime {
		mem.recent = mem.recent[1:]
	}
	mem.Elsewhere = m.stray || l.isElsewhere(v, committed)
	switch {
	case m.stray:
	case mem.Elsewhere && now.settled != (ids.Position{}) && (v.Cluster != l.cluster || !l.Holds(v.Membership.Since, now.settled)):
		w.Failf("changed store: %v had seen the change of members at %v settled, and now follows %v at %v", m, now.settled, v.Membership.Members, committed)
	case mem.Elsewhere && m.Member() != nil && !m.Member().Serving(): // It has only loaded an old disk.
	case mem.Elsewhere && !l.SecondStore && !l.newCluster && v.Cluster == l.cluster:
		w.Failf("second store: %v follows %v at %v, which lacks a settled change", m, v.Membership.Members, committed)
	case !mem.Elsewhere && len(v.Membership.Unsaved) == 0:
		now.settled = v.Membership.Since
	}
	mem.recent = append(mem.recent, now)
}

// noteCandidacy records a message of a member that does not lead, if it asks for a vote.
func (m *Machine) noteCandidacy(message *msg.Message) {
	passedOn := message.Detour != nil && message.Detour.From != m.Address
	if sent := RaftOf(message); sent.GetType() == pb.MsgVote && !passedOn {
		m.Memory.Candidacy = candidacy{sent.GetTerm(), ids.Position{Term: sent.GetLogTerm(), Revision: ids.Revision(sent.GetIndex())}}
		m.World.OnMoment(campaigning, m)
	}
}

// RaftOf returns the Raft message that a message carries, directly or by a detour, or nil.
func RaftOf(m *msg.Message) *pb.Message {
	if m != nil && m.Detour != nil {
		m = m.Detour.Message
	}
	if m == nil || m.Raft == nil {
		return nil
	}
	carried := new(pb.Message)
	if proto.Unmarshal(m.Raft.Data, carried) != nil {
		return nil
	}
	return carried
}

// judgeElection checks the log with which a member has just been elected.
func (w *World) judgeElection(winner *Machine) {
	if winner.stray {
		return
	}
	l := &w.Judge.Lineage
	term, log, c := winner.Memory.Candidacy.Term, winner.Memory.Candidacy.log, winner.Drive.Catalog()
	begins := ids.EraOf(log.Term) < ids.EraOf(term) // This is the election of a restart, or of forming.
	other := l.cluster != 0 && c.Cluster != l.cluster || l.lacksSettledChange(&c.View, ids.Position{Term: term})
	if base, won := l.bases[term]; won && winner.Member().restored {
		if base != log {
			w.Failf("two leaders: %v has won term %d with a log that ends at %v, and before with one that ends at %v", winner, term, log, base)
		}
		return // A copy has counted the votes of an election that has been judged.
	}
	if !other || c.Cluster == l.cluster {
		l.NoteElection(term, log, other)
	}
	// A cluster that has formed by accident may restart. It must take no init: see initNewCluster.
	if !begins || term < w.Judge.seen.applied.Term && !other || wire.Foreign(c.Cluster, l.cluster) {
		return
	}
	if witnesses := w.witnesses(winner, log, c); len(witnesses) > 0 {
		w.Failf("ignored witness: %v was elected with a log that ends at %v, though %v remember more and are in reach", winner, log, witnesses)
	}
	switch {
	case !other:
	case c.Cluster != l.cluster:
		l.newCluster = true
	case w.mayStartSecondStore(c.Membership.Members):
		l.SecondStore = true
	default:
		w.Failf("second store: %v was elected by %v, of which fewer than two have old disks", winner, c.Membership.Members)
	}
}

// mayStartSecondStore reports whether one of some members has an old disk, and another has forgotten too and holds
// a log.
func (w *World) mayStartSecondStore(members []ids.Address) bool {
	old := Where(w.StoresAt(members), func(m *Machine) bool { return m.Drive.old })
	either := Where(w.StoresAt(members), func(m *Machine) bool {
		return m.Drive.Forgot && ids.EraOf(m.Drive.Last.Term) != 0
	})
	return len(old) >= 1 && len(either) >= 2
}

// witnesses returns the witnesses in a member's reach against its log, which ends at a position and gives the catalog c.
func (w *World) witnesses(member *Machine, log ids.Position, c *catalog.Catalog) []*Machine {
	l, since := &w.Judge.Lineage, w.now-witnessTime
	lacks := func(remembered ids.Position) bool {
		committed := l.shared(remembered, w.Judge.seen.applied)
		// A later log that lacks the entry has been through an election already, which was judged then.
		return ids.EraOf(committed.Term) != 0 && log.Before(committed)
	}
	return Where(slices.Concat(w.Stores, w.Servers), func(m *Machine) bool {
		if m == member || slices.Contains(l.Overruled, m) || !m.awakeSince(since) || m.Memory.Elsewhere || !w.inTouch(member, m, c, since) {
			return false
		}
		then, now := m.Memory.at(since), m.Memory.at(w.now)
		remembers := func(r recall) bool {
			lacksChange := r.settled != ids.Position{} && !l.Holds(c.Membership.Since, r.settled)
			return lacksChange || lacks(r.committed) || c.Membership.Has(m.Address) && lacks(r.logged)
		}
		return remembers(then) && remembers(now)
	})
}

// inTouch reports whether one of a member and another process knows the other's address, and their link has worked since
// a time. The member may have started later than that: it must listen before it acts.
func (w *World) inTouch(member, m *Machine, c *catalog.Catalog, since time.Duration) bool {
	var talksTo []ids.Address
	switch p := m.Process.(type) {
	case *TimestampServer:
		talksTo = p.Store()
	case interface{ Peers() []ids.Address }:
		talksTo = p.Peers()
	}
	known := c.Servers[m.Address] != nil || c.Membership.Has(m.Address) || slices.Contains(talksTo, member.Address)
	cut := slices.ContainsFunc(w.network.history, func(t *linkFault) bool {
		between := t.from.has(member) && t.to.has(m) || t.from.has(m) && t.to.has(member)
		return between && t.healed > since && t.intolerable()
	})
	return known && !cut && member.Memory.woke <= since
}

// awakeSince reports whether the machine's process has run without a pause since a time.
func (m *Machine) awakeSince(since time.Duration) bool {
	return m.Running() && max(m.Memory.started, m.Memory.woke) <= since
}

// at returns what the process remembered at a time within witnessTime of now.
func (mem *memory) at(time time.Duration) recall {
	for _, r := range slices.Backward(mem.recent) {
		if r.from <= time {
			return r
		}
	}
	return recall{}
}

// noteAnswer records that a machine has answered a client or a forwarder. The answer may be one that it passes on.
func (m *Machine) noteAnswer(to *Machine, reply *wire.Reply) {
	m.noteSent(reply)
	to.secondAnswered = max(to.secondAnswered, m.secondAnswered)
	if l := &m.World.Judge.Lineage; l.SecondStore && m.Memory.Elsewhere && reply.Cluster == l.cluster {
		to.secondAnswered = m.World.now
		if reply.Verdict == wire.Issued {
			l.secondValues = append(l.secondValues, reply.First)
		}
	}
}

// secondStoreGave reports whether a value may be one of those in a reply of a second store.
func (l *lineage) secondStoreGave(value stamp.Timestamp) bool {
	return slices.ContainsFunc(l.secondValues, func(first stamp.Timestamp) bool { return first <= value && value < first+stamp.MaxCount })
}

// holdsRealLog reports whether a drive holds a log of the real store, however short.
func (d *drive) holdsRealLog() bool { return ids.EraOf(d.Last.Term) != 0 && d.holdsNoOtherLog() }

func (d *drive) holdsNoOtherLog() bool {
	l := &d.machine.World.Judge.Lineage
	return !l.SecondStore && !l.newCluster || !l.isElsewhere(d.View(), d.Last)
}

// mayStop reports whether a store process may exit with an error, as it must if it was started in the wrong cluster. It
// may only for that reason, and only if the real store does not list it, even as a newcomer. Another cluster than its own must
// really have answered at most of the addresses of the members that it knows.
func (w *World) mayStop(m *Machine, err error) bool {
	mostlyForeign := func(addresses []ids.Address) bool {
		foreign := Where(w.Machines, func(other *Machine) bool {
			return other != m && slices.Contains(addresses, other.Address) &&
				slices.ContainsFunc(other.clusters, func(c ids.ClusterID) bool { return wire.Foreign(c, m.Member().Cluster()) })
		})
		return len(foreign) >= quorum.Most(len(addresses))
	}
	return strings.Contains(err.Error(), "not of the same cluster") && !slices.Contains(w.Members, m) &&
		!w.Judge.Membership.Follows(m.Address) && mostlyForeign(m.Member().Members())
}
