package store

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Raft takes two entries with one term and index for the same entry, so no two restarts may take the same era. A restart
// from enough members sees every earlier era, and takes a higher one. Under --trust-clocks two restarts may share only
// one member, whose disk has forgotten the first. So there an era names two members, each of which has saved it:
//
//   - The proposer picks the era's number, and enters an era that names only itself. Nobody is elected in that one.
//   - Any other member seconds it, by entering the era that also names the seconder.
//
// Two restarts in one era would need both members to have forgotten it. spec/eras.pml models this.
//
// From its highest bits down, an era holds its number, the parity of the count of changes of members, the proposer and the
// seconder. A member is named by its place in the membership, from 1, and the parity tells that membership from the one
// before, which a restart may still go by. Any other era has only a number.
const (
	placeBits = 3
	placeMask = 1<<placeBits - 1
	namesBits = 2*placeBits + 1
)

const (
	// eraGrain is the span of wall-clock time that one era number stands for. Members that restart one after another
	// each take the next number. The span must be short, or era numbers would outrun the clock, and a lost era would
	// outrank the next.
	eraGrain = 10 * stamp.Millisecond
	// maxEraStep bounds the random step between the numbers of eras that are ahead of the clock.
	maxEraStep = 1 << 16
)

func numberOf(era ids.Era) uint64    { return uint64(era) >> namesBits }
func proposerOf(era ids.Era) ids.Era { return era >> placeBits & placeMask }
func unseconded(era ids.Era) bool    { return proposerOf(era) != 0 && era&placeMask == 0 }

// place is this member's name in an era, or zero if it is not a member.
func (m *Member) place() ids.Era {
	return ids.Era(slices.Index(m.latest.Members, m.self.address) + 1)
}

// newEra returns the era in which this member begins a restart, given the latest that the store's time can be.
func (m *Member) newEra(latest stamp.Timestamp) ids.Era {
	// Lost entries may have had terms that no reachable member has seen. A number taken from the clock is above those
	// terms too.
	byClock := uint64(latest / eraGrain)
	number := max(byClock, numberOf(ids.EraOf(m.log.hard.GetTerm()))+1)
	for _, p := range m.peers {
		number = max(number, numberOf(ids.EraOf(p.heartbeat.Term))+1)
	}
	if lead := number - byClock; lead > uint64(2*catalog.ClockSkew/eraGrain) {
		// The clocks were once ahead, so they no longer number eras. If two disks are old, counting would give a lost era
		// again. The step is small beside the lead, so that the clock still catches up.
		number += m.config.Rand.Uint64N(min(max(lead/256, uint64(catalog.ClockSkew/eraGrain)), maxEraStep))
	}
	era := ids.Era(number << namesBits)
	if m.config.TrustClocks && m.cluster != 0 {
		era |= ids.Era(m.latest.Changes%2)<<(2*placeBits) | m.place()<<placeBits
	}
	return era
}

// followIntoEra takes a member that is in Raft into the latest restart that another has begun, and seconds it if need be. A
// call for votes may never come, since a candidate may be waiting for this member to enter first: see hasNoMore.
func (m *Member) followIntoEra() {
	if m.node == nil {
		return
	}
	own := ids.EraOf(m.log.hard.GetTerm())
	era := own
	for _, p := range m.members {
		if m.reachable(p) && inRaft(p) && m.agrees(p) {
			era = max(era, ids.EraOf(p.heartbeat.Term))
		}
	}
	if unseconded(era) && proposerOf(era) != m.place() {
		era |= m.place()
	}
	if era > own && !m.worksWithoutLaterEra() {
		// Raft learns terms only from messages. It does nothing else with this one.
		_ = m.node.Step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: &m.self.id, To: &m.self.id, Term: new(era.FirstTerm())})
		m.settle()
	}
}

// announcedTerm is the term for this member's heartbeats. They keep back an era until it is saved, if it names members or if
// the others would stop granting for it (see room.go).
func (m *Member) announcedTerm() uint64 {
	term := m.log.hard.GetTerm()
	if proposerOf(ids.EraOf(term)) == 0 && !(m.start.installing && m.start.room.hidesEra) {
		return term
	}
	saved, _, err := m.log.storage.InitialState()
	assert.NoError(err)
	if ids.EraOf(saved.GetTerm()) != ids.EraOf(term) {
		return saved.GetTerm()
	}
	return term
}
