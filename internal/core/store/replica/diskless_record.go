package replica

import (
	"fmt"
	"iter"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// A diskless member (see diskless.go) that stops forgets what it has acknowledged. So while the record names it, its disk is written
// off: a restart of the store needs a majority of the other disks. That can keep a majority waiting, so the leader narrows the record.
//
//   - A restart must heed a record that was never committed, too. So the leader proposes one only if a majority can save it, and
//     names them all as its savers (see below), in case some have just been lost. It drops those once the record is committed.
//   - If the member is out of reach, and a majority can save without it, the leader withdraws the record.
//   - If every commit needs the member, the leader records the rest of that majority as its savers. Each entry is then on all their
//     disks, or on a majority of disks. A restart that has two savers writes nothing off, since one of the two is not old.
//   - The record ends with its era: see catalog.VoidsDiskless. The member skips no save of a later one.

// fromMemory is the Context of an acknowledgement that its sender may not have saved. Raft leaves that field of it unused.
const fromMemory = "m"

// maxRecordBytes is more than any entry takes that changes the record or the members. Larger ones need not be decoded.
const maxRecordBytes = 64 << 10

func smallCommands(entries []*pb.Entry) iter.Seq[*catalog.Command] {
	return func(yield func(*catalog.Command) bool) {
		for _, e := range entries {
			if len(e.Data) > maxRecordBytes {
				continue
			}
			command, _ := storage.CommandOf(e)
			if !yield(command) {
				return
			}
		}
	}
}

// disklessRecords returns the records that may be in force, by a catalog and the entries after it, which may have been committed.
func disklessRecords(c *catalog.Catalog, entries []*pb.Entry) []catalog.Diskless {
	records := []catalog.Diskless{c.Diskless}
	if len(entries) > 0 {
		last := storage.PositionOf(entries[len(entries)-1])
		if c.VoidsDiskless(last) { // Committed or not.
			ofLastEra := func(e *pb.Entry) bool { return ids.EraOf(e.GetTerm()) == ids.EraOf(last.Term) }
			records, entries = nil, entries[slices.IndexFunc(entries, ofLastEra):]
		}
	}
	for command := range smallCommands(entries) {
		switch {
		case command.Diskless != nil:
			records = append(records, command.Diskless.To)
		case command.Membership != nil: // That drops the savers.
			for _, record := range records {
				records = append(records, catalog.Diskless{Member: record.Member})
			}
		}
	}
	return records
}

// NextDisklessChange returns the change of the record that this leader should propose, or nil.
func (r *Replica) NextDisklessChange() *catalog.DisklessChange {
	for _, p := range r.peers.Members {
		if !r.catalog.AcceptsDiskless(p.Heartbeat.Wanted) || !r.peers.Reachable(p) {
			continue
		}
		change := *p.Heartbeat.Wanted
		if change.To.Member == "" {
			return &change
		}
		ownDisk := min(len(change.To.Savers), 1) // A member names savers if its disk is only slow.
		change.To.Savers = r.ableToSaveWithout(p.Address)
		if len(change.To.Savers)+ownDisk >= r.peers.Majority() {
			return &change
		}
	}
	record := r.catalog.Diskless
	if record.Member == "" {
		return nil
	}
	record.Savers = r.ableToSaveWithout(record.Member)
	switch missing := r.peers.Majority() - len(record.Savers); {
	case missing > 1:
		return nil
	//plant:savers-unnamed after return nil
	case missing == 1:
	case !r.peers.ReachableAt(record.Member):
		return record.Withdrawal()
	default:
		record.Savers = nil
	}
	if slices.Equal(record.Savers, r.catalog.Diskless.Savers) {
		return nil
	}
	return &catalog.DisklessChange{From: record.Nonce, To: record}
}

// ableToSaveWithout returns the voters whose disks work, apart from one member.
func (r *Replica) ableToSaveWithout(member ids.Address) (able []ids.Address) {
	for _, p := range r.peers.Members {
		if p.Address != member && r.peers.Voter(p) && !p.Heartbeat.DiskInDoubt {
			able = append(able, p.Address)
		}
	}
	return able
}

// limitToSavers lowers an acknowledgement that could commit an entry with the help of a member's memory, to what all the savers
// have saved. If the leader itself is diskless, that is any but a saver's. Raft's next heartbeat has the rest acknowledged again.
func (r *Replica) limitToSavers(from *peers.Peer, ack *pb.Message) {
	if !r.Leading() || ack.GetReject() || string(ack.Context) != fromMemory && !r.unsaved.some {
		return
	}
	status := r.node.Status()
	for _, record := range disklessRecords(r.catalog, slices.Concat(r.unapplied(), r.log.Waiting())) {
		if slices.Contains(record.Savers, from.Address) {
			continue
		}
		for _, saver := range record.Savers {
			ack.Index = new(min(ack.GetIndex(), max(status.Progress[peers.RaftID(saver)].Match, status.GetCommit())))
		}
	}
}

// isWrittenOff reports whether p's disk may lack an entry that it acknowledged, and that the members which are present may lack too.
func (r *Replica) isWrittenOff(p *peers.Peer, records []catalog.Diskless, present func(*peers.Peer) bool) bool {
	caughtUp := p.Heartbeat.Proven || p.Heartbeat.WasProven || p.Heartbeat.Refilled ||
		p.RefilledTo == p.Heartbeat.Last && p.RefilledTo == r.log.Last()
	return !caughtUp && slices.ContainsFunc(records, func(record catalog.Diskless) bool {
		saver := func(q *peers.Peer) bool { return slices.Contains(record.Savers, q.Address) && present(q) }
		return record.Member == p.Address && r.peers.Count(saver) < 2
	})
}

// noteRefill remembers what p would forget if it started again. Only a new record can make that disk lack an entry, and no log that
// ends with the copy has one.
func noteRefill(p *peers.Peer) {
	if heartbeat := &p.Heartbeat; heartbeat.Refilled && !heartbeat.InRaft {
		p.RefilledTo = heartbeat.Last
	}
}

// writtenOffVoter returns a member on whose written-off disk this member's election in a restart would rest, or nil. Only a candidate
// need ask, since no log that lacks the record can win. An operator who overrules that member says that none of the other disks
// is old, and half of the disks are then enough.
func (r *Replica) writtenOffVoter() *peers.Peer {
	era := ids.EraOf(r.log.Term())
	if !r.restarting() || ids.EraOf(r.log.Last().Term) == era {
		return nil // An earlier leader of this restart has made sure.
	}
	compared := func(p *peers.Peer) bool { // A member that has entered the era acknowledges no more entries of an earlier one.
		return r.peers.Reachable(p) && ids.EraOf(p.Heartbeat.Term) == era && !r.log.Last().Before(p.Heartbeat.Last)
	}
	records := disklessRecords(r.catalog, r.unapplied())
	named := func(p *peers.Peer) bool {
		return slices.ContainsFunc(records, func(record catalog.Diskless) bool { return record.Member == p.Address })
	}
	disks := r.peers.Count(func(p *peers.Peer) bool { return compared(p) && !r.isWrittenOff(p, records, compared) })
	i := slices.IndexFunc(r.peers.Members, named)
	if i < 0 || disks >= r.peers.Majority() || disks >= r.peers.Quorum().Half() && r.overruled(r.peers.Members[i].Address) {
		return nil
	}
	return r.peers.Members[i]
}

// writtenOffError explains a restart that has a bare majority, of which one disk is written off. Otherwise it returns nil.
func (r *Replica) writtenOffError() error {
	if r.peers.Count(r.peers.Reachable) != r.peers.Majority() {
		return nil // To find the voter takes a pass over the log, and every scrape and status asks.
	}
	voter := r.writtenOffVoter()
	if voter == nil || !r.peers.Reachable(voter) || r.holderOfLogAfter(r.log.Last()) != nil {
		return nil
	}
	return fmt.Errorf("the store waits for one more member, because the disk of %[1]s had failed or was slow, and may lack entries. "+
		"If no more can be started, and no other disk in reach is an old copy, run `tso member overrule %[1]s`", voter.Address)
}
