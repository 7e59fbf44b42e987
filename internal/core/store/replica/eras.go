package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// Raft takes two entries with one term and index for the same entry, so no two restarts may take the same era. Two restarts
// share two members, of which one remembers the earlier era, and the later restart takes a higher one.

// spareBits is how many of an era's lowest bits lie below its number. Release 0.1.0 could set them.
const spareBits = catalog.EraSpareBits

const (
	// eraGrain is the span of wall-clock time that one era number stands for. Members that restart one after another
	// each take the next number. The span must be short, or era numbers would outrun the clock, and a lost era would
	// outrank the next.
	eraGrain = catalog.EraGrain
	// maxEraStep bounds the random step between the numbers of eras that are ahead of the clock.
	maxEraStep = 1 << 16
)

func numberOf(era ids.Era) uint64 { return uint64(era) >> spareBits }

// newEra returns the era in which this member begins a restart, given the latest that the store's time can be.
func (r *Replica) newEra(latest stamp.Timestamp) ids.Era {
	// Lost entries may have had terms that no reachable member has seen. A number taken from the clock is above those
	// terms too.
	byClock := uint64(latest / eraGrain)
	number := max(byClock, numberOf(ids.EraOf(r.log.Term()))+1)
	for _, p := range r.peers.All {
		number = max(number, numberOf(ids.EraOf(p.Heartbeat.Term))+1)
	}
	//plant:counted-eras cond = false
	if lead := number - byClock; lead > uint64(2*catalog.ClockSkew/eraGrain) {
		// The clocks were once ahead, so they no longer number eras. If two disks are old, counting would give a lost era
		// again. The step is small beside the lead, so that the clock still catches up.
		number += r.config.Rand.Uint64N(min(max(lead/256, uint64(catalog.ClockSkew/eraGrain)), maxEraStep))
	}
	for used := r.erasOfServers(); used[number]; { // Members that go back to one snapshot twice read the same clocks twice.
		number++
	}
	return ids.Era(number << spareBits)
}

// erasOfServers returns the numbers of the eras that servers remember. A server may lie, so a restart only avoids them.
func (r *Replica) erasOfServers() map[uint64]bool {
	numbers := map[uint64]bool{}
	for _, c := range r.config.Detector.All() {
		numbers[numberOf(ids.EraOf(c.Committed.Term))] = true
	}
	for _, mark := range r.hearsay.Marks() {
		numbers[numberOf(ids.EraOf(mark.Position.Term))] = true
	}
	return numbers
}

// followIntoEra takes a member that is in Raft into the latest restart that another has begun. A call for votes may
// never come, since only this member may hold a log that can win.
func (r *Replica) followIntoEra() {
	if !r.life.InRaft() {
		return
	}
	own := ids.EraOf(r.log.Term())
	era := own
	for _, p := range r.peers.Members {
		if r.peers.Reachable(p) && peers.InRaft(p) && r.agrees(p) {
			era = max(era, ids.EraOf(p.Heartbeat.Term))
		}
	}
	if era > own && !r.worksWithoutLaterEra() {
		// Raft learns terms only from messages. It does nothing else with this one.
		_ = r.node.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &r.peers.Self.ID, To: &r.peers.Self.ID, Term: new(era.FirstTerm())})
		r.Settle()
	}
}

// announcedTerm is the term for this member's heartbeats. They keep back an era until it is saved, if
// the others would stop granting for it (see room.go).
func (r *Replica) announcedTerm() uint64 {
	term := r.log.Term()
	if !r.life.Installing() || !r.start.room.hidesEra {
		return term
	}
	saved := r.log.SavedHard()
	if ids.EraOf(saved.GetTerm()) != ids.EraOf(term) {
		return saved.GetTerm()
	}
	return term
}
