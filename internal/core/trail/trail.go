// Package trail names the entries of the store's log, and decides whether one history contains another's.
//
// A store whose members all go back to snapshots cannot tell, and writes other entries at the positions that it has lost. So
// a position does not name an entry. A Mark does: members give marks to servers, and later check them against the Trail.
// spec/marks.pml models this.
package trail

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

const (
	// MinDigests is how many entries' digests are kept at least. Only a server's entry shortens the trail, up to maxTrail.
	// Older entries are checked against the Lineage.
	MinDigests = 256
	MaxDigests = 16384

	DigestBytes = 4
	// maxWaived bounds Trail.Waived. A mark whose waiver has been dropped halts the store again.
	maxWaived = 64
)

// Mark names a committed entry, and the log that led to it. Only a member can make one, so whoever holds a mark can prove that
// the entry was committed. The zero Mark names none.
type Mark struct {
	_         struct{} `cbor:",toarray"`
	Position  ids.Position
	Digest    uint32          // Of the entry and all before it.
	Command   Step            // As in Trail.
	Settled   uint64          // How many changes of members had settled.
	Limit     stamp.Timestamp // No ceiling was higher: see Horizon.
	Signature uint64
}

// Trail is what the catalog keeps in order to check marks.
type Trail struct {
	Digests []byte         `cbor:"1,keyasint,omitempty"` // Of the latest entries, oldest first. The last is that of Applied.
	Waived  []ids.Position `cbor:"2,keyasint,omitempty"` // See Waiver.
	Command Step           `cbor:"3,keyasint,omitzero"`  // The last entry that holds an operator's command, or a step of one.
	Lineage Lineage        `cbor:"4,keyasint,omitzero" since:"4"`
}

// Step is one entry of a trail.
type Step struct {
	_        struct{} `cbor:",toarray"`
	Revision ids.Revision
	Digest   uint32
}

// Waiver gives up the entries of some marks as lost.
type Waiver struct {
	Lost  []ids.Position  `cbor:"1,keyasint"` // The marks' highest term and revision, for each era.
	Limit stamp.Timestamp `cbor:"2,keyasint"` // The highest of the marks' limits.
	// Commands says that an operator has given up commands, and not only servers' entries.
	Commands bool `cbor:"3,keyasint,omitempty" since:"6"`
}

// Add makes w cover a mark.
func (w *Waiver) Add(mark Mark) {
	w.Limit = max(w.Limit, mark.Limit)
	if at := slices.IndexFunc(w.Lost, func(p ids.Position) bool { return sameEra(p, mark.Position) }); at >= 0 {
		w.Lost[at] = ids.Position{Term: max(w.Lost[at].Term, mark.Position.Term), Revision: max(w.Lost[at].Revision, mark.Position.Revision)}
	} else {
		w.Lost = append(w.Lost, mark.Position)
	}
}

// Digest returns the digest of the entry that is so many before the last, if the trail reaches back to it.
func (t *Trail) Digest(back ids.Revision) (digest uint32, known bool) {
	if back >= ids.Revision(len(t.Digests)/DigestBytes) {
		return 0, false
	}
	return binary.BigEndian.Uint32(t.Digests[len(t.Digests)-int(back+1)*DigestBytes:]), true
}

func sameEra(a, b ids.Position) bool { return ids.EraOf(a.Term) == ids.EraOf(b.Term) }

// Extend adds the digest of an entry, whose command is encoded in data.
func (t *Trail) Extend(entry ids.Position, data []byte, fromServer bool) Step {
	digest, _ := t.Digest(0)
	digest = crc32.Update(digest, crc32.IEEETable, binary.BigEndian.AppendUint64(nil, entry.Term))
	digest = crc32.Update(digest, crc32.IEEETable, data)
	digests, kept := binary.BigEndian.AppendUint32(t.Digests, digest), MaxDigests
	if fromServer {
		kept = max(MinDigests, len(digests)/DigestBytes-2) // A long trail shrinks slowly, so one server cannot silence the rest.
	}
	t.Digests = digests[max(len(digests)-kept*DigestBytes, 0):]
	return Step{Revision: entry.Revision, Digest: digest}
}

// Waive gives up as lost each of some entries, and those before it in its era.
func (t *Trail) Waive(lost []ids.Position) {
	waived := slices.Concat(t.Waived, lost)
	t.Waived = waived[max(len(waived)-maxWaived, 0):]
}

// HasWaived reports whether an entry has been given up as lost.
func (t *Trail) HasWaived(entry ids.Position) bool {
	return slices.ContainsFunc(t.Waived, func(last ids.Position) bool { return sameEra(last, entry) && entry.Revision <= last.Revision })
}
