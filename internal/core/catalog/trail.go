package catalog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

// A store whose members all go back to snapshots cannot tell, and writes other entries at the positions that it has lost. So
// a position does not name an entry. A Mark does: members give marks to servers, and later check them against the Trail.
// spec/marks.pml models this.

const (
	// minTrail is how many entries' digests are kept at least. Only a server's entry shortens the trail, up to maxTrail.
	// Older entries are checked against the Lineage.
	minTrail = 256
	maxTrail = 16384

	digestBytes = 4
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

// digest returns the digest of the entry that is so many before the last, if the trail reaches back to it.
func (t *Trail) digest(back ids.Revision) (digest uint32, known bool) {
	if back >= ids.Revision(len(t.Digests)/digestBytes) {
		return 0, false
	}
	return binary.BigEndian.Uint32(t.Digests[len(t.Digests)-int(back+1)*digestBytes:]), true
}

// ApplyEntry is Apply for a member, which also has the bytes that the command was decoded from. It adds the entry to the trail.
func (c *Catalog) ApplyEntry(at ids.Position, cmd *Command, data []byte) Result {
	result := c.Apply(at, cmd)
	if c.Version >= version.Witnesses {
		c.extendTrail(cmd, data)
	}
	return result
}

func (c *Catalog) extendTrail(cmd *Command, data []byte) {
	command := c.Trail.Command
	digest, _ := c.Trail.digest(0)
	digest = crc32.Update(digest, crc32.IEEETable, binary.BigEndian.AppendUint64(nil, c.Applied.Term))
	digest = crc32.Update(digest, crc32.IEEETable, data)
	if cmd.Submit != nil && cmd.Submit.Request != 0 || cmd.Saved != nil || cmd.Membership != nil { // The balancer makes no request.
		c.Trail.Command = Step{Revision: c.Applied.Revision, Digest: digest}
	}
	if c.Version >= version.Lineages {
		c.Trail.Lineage.extend(c.Applied, command, c.Trail.Command)
	}
	digests, kept := binary.BigEndian.AppendUint32(c.Trail.Digests, digest), maxTrail
	if cmd.Proposal != nil {
		kept = max(minTrail, len(digests)/digestBytes-2) // A long trail shrinks slowly, so one server cannot silence the rest.
	}
	c.Trail.Digests = digests[max(len(digests)-kept*digestBytes, 0):]
}

// waive records a waiver. The restart that carries it then starts every group above the lost ceilings, whatever the clocks read.
func (c *Catalog) waive(w Waiver) {
	waived := slices.Concat(c.Trail.Waived, w.Lost)
	c.Trail.Waived = waived[max(len(waived)-maxWaived, 0):]
	//plant:waived-limit arg2 = 0
	c.Horizon.Limit = max(c.Horizon.Limit, min(w.Limit, maxTime))
}

// Mark returns the mark of the last entry applied. It is zero until the cluster's version has marks.
func (c *Catalog) Mark() Mark {
	digest, known := c.Trail.digest(0)
	if !known {
		return Mark{}
	}
	return c.sign(Mark{Position: c.Applied, Digest: digest, Command: c.Trail.Command, Settled: c.Membership.Milestone().Number(), Limit: max(c.Horizon.Limit, c.Horizon.AfterRestart)})
}

// sign returns a mark with its signature. A mark is longer than a milestone, so neither's signature can pass for the other's.
func (c *Catalog) sign(mark Mark) Mark {
	mark.Signature = 0
	mac := hmac.New(sha256.New, c.MilestoneKey[:])
	assert.NoError(binary.Write(mac, binary.BigEndian, mark))
	mark.Signature = binary.BigEndian.Uint64(mac.Sum(nil))
	return mark
}

// Finding is what a catalog makes of a mark.
type Finding int

const (
	// Admitted says that the mark is no evidence against the catalog.
	Admitted Finding = iota
	// Ahead says that the catalog has yet to reach the mark's revision. It may only lag.
	Ahead
	// Contradicted says that the catalog has another history than the mark.
	Contradicted
)

// Signed reports whether a member of this cluster made a mark.
func (c *Catalog) Signed(mark Mark) bool { return c.sign(mark) == mark }

// Admits reports whether a mark that anyone may have sent is no evidence against the catalog.
//
//plant:unsigned-mark drop term2
func (c *Catalog) Admits(mark Mark) bool { return c.Compare(mark) == Admitted || !c.Signed(mark) }

// Compare compares a mark with the catalog's history. It does not check the signature.
func (c *Catalog) Compare(mark Mark) Finding {
	hasCommands := c.HasCommandsOf(mark)
	passed := hasCommands && mark.Limit+restartReserve <= c.Horizon.AfterRestart // A restart has made up for any loss.
	switch {
	case c.hasWaived(mark.Position) || passed || mark.IsSecondStores(&c.Membership):
		return Admitted
	case mark.Position.Revision > c.Applied.Revision:
		return Ahead
	case !hasCommands || c.lacksEntryOf(mark):
		return Contradicted
	}
	return Admitted
}

// HasCommandsOf reports whether the catalog has all that operators had done by a mark, or has given that up as lost. A restart
// makes up for any other entry, once it knows the mark's limit.
func (c *Catalog) HasCommandsOf(mark Mark) bool {
	found := c.history().findCommand(mark.Position, mark.Command)
	switch {
	case mark.Settled > c.Membership.Milestone().Number():
		return false
	case found == Contained || c.hasWaived(ids.Position{Term: mark.Position.Term, Revision: mark.Command.Revision}):
		return true
	}
	return found == Undecided && !c.lacksEntryOf(mark) // Any server may have been down for long, so age alone is no evidence.
}

// lacksEntryOf reports whether the catalog surely lacks the entry that a mark names.
func (c *Catalog) lacksEntryOf(mark Mark) bool {
	own, entry := c.Trail.Command.Revision, Step{Revision: mark.Position.Revision, Digest: mark.Digest}
	missedCommand := mark.Command.Revision < own && own <= entry.Revision
	return missedCommand || mark.Position.Term > c.Applied.Term || c.history().findEntry(mark.Position.Term, entry) == Lacking
}

func (c *Catalog) hasWaived(entry ids.Position) bool {
	return slices.ContainsFunc(c.Trail.Waived, func(last ids.Position) bool { return sameEra(last, entry) && entry.Revision <= last.Revision })
}

func sameEra(a, b ids.Position) bool { return ids.EraOf(a.Term) == ids.EraOf(b.Term) }

// IsSecondStores reports whether a mark is from a store that was restarted without a change that a membership had made by then. If
// the change came later, it may as well be the membership's own store that has gone back, so the mark counts.
func (mark Mark) IsSecondStores(m *Membership) bool {
	if mark.Settled >= m.Milestone().Number() {
		return false
	}
	changes := append(slices.Clip(m.Earlier), m.Since)
	missed := changes[len(changes)-int(min(m.Changes-mark.Settled, uint64(len(changes))))]
	return ids.EraOf(mark.Position.Term) > ids.EraOf(missed.Term)
}
