package catalog

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
)

// ApplyEntry is Apply for a member, which also has the bytes that the command was decoded from. It adds the entry to the trail.
func (c *Catalog) ApplyEntry(at ids.Position, cmd *Command, data []byte) Result {
	result := c.Apply(at, cmd)
	if c.Version >= version.Witnesses {
		c.extendTrail(cmd, data, result.DecidesMove)
	}
	return result
}

func (c *Catalog) extendTrail(cmd *Command, data []byte, decidesMove bool) {
	command := c.Trail.Command
	step := c.Trail.Extend(c.Applied, data, cmd.Proposal != nil)
	if cmd.Submit != nil && cmd.Submit.Request != 0 || cmd.Saved != nil || cmd.Membership != nil || decidesMove { // The balancer makes no request.
		c.Trail.Command = step
	}
	if c.Version >= version.Lineages {
		c.Trail.Lineage.Extend(c.Applied, command, c.Trail.Command)
	}
}

// waive records a waiver. The restart that carries it then starts every group above the lost ceilings, whatever the clocks read.
func (c *Catalog) waive(w trail.Waiver) {
	c.Trail.Waive(w.Lost)
	//plant:waived-limit arg2 = 0
	c.Horizon.Limit = max(c.Horizon.Limit, min(w.Limit, maxTime))
}

// Mark returns the mark of the last entry applied. It is zero until the cluster's version has marks.
func (c *Catalog) Mark() trail.Mark {
	digest, known := c.Trail.Digest(0)
	if !known {
		return trail.Mark{}
	}
	return c.sign(trail.Mark{Position: c.Applied, Digest: digest, Command: c.Trail.Command, Settled: c.Membership.Milestone().Number(), Limit: max(c.Horizon.Limit, c.Horizon.AfterRestart)})
}

// sign returns a mark with its signature. A mark is longer than a milestone, so neither's signature can pass for the other's.
func (c *Catalog) sign(mark trail.Mark) trail.Mark {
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
func (c *Catalog) Signed(mark trail.Mark) bool { return c.sign(mark) == mark }

// Admits reports whether a mark that anyone may have sent is no evidence against the catalog.
//
//plant:unsigned-mark drop term2
func (c *Catalog) Admits(mark trail.Mark) bool { return c.Compare(mark) == Admitted || !c.Signed(mark) }

// Compare compares a mark with the catalog's history. It does not check the signature.
func (c *Catalog) Compare(mark trail.Mark) Finding {
	hasCommands := c.HasCommandsOf(mark)
	passed := hasCommands && mark.Limit+restartReserve <= c.Horizon.AfterRestart // A restart has made up for any loss.
	switch {
	case c.Trail.HasWaived(mark.Position) || passed || IsOfSecondStore(mark, &c.Membership):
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
func (c *Catalog) HasCommandsOf(mark trail.Mark) bool {
	found := c.history().FindCommand(mark.Position, mark.Command)
	switch {
	case mark.Settled > c.Membership.Milestone().Number():
		return false
	case found == trail.Contained || c.Trail.HasWaived(ids.Position{Term: mark.Position.Term, Revision: mark.Command.Revision}):
		return true
	}
	return found == trail.Undecided && !c.lacksEntryOf(mark) // Any server may have been down for long, so age alone is no evidence.
}

// lacksEntryOf reports whether the catalog surely lacks the entry that a mark names.
func (c *Catalog) lacksEntryOf(mark trail.Mark) bool {
	own, entry := c.Trail.Command.Revision, trail.Step{Revision: mark.Position.Revision, Digest: mark.Digest}
	missedCommand := mark.Command.Revision < own && own <= entry.Revision
	return missedCommand || mark.Position.Term > c.Applied.Term || c.history().FindEntry(mark.Position.Term, entry) == trail.Lacking
}

func (c *Catalog) history() trail.History { return c.Trail.History(c.Applied, c.Membership.Updated) }

// Contains says whether c has every command that another catalog of its cluster has applied.
func (c *Catalog) Contains(other *Catalog) trail.Containment {
	if len(other.Trail.Digests) == 0 { // Any of its entries may be a command.
		return c.history().FindPosition(other.Applied)
	}
	return c.history().FindCommand(other.Applied, other.Trail.Command)
}

// IsOfSecondStore reports whether a mark is from a store that was restarted without a change that a membership had made by then. If
// the change came later, it may as well be the membership's own store that has gone back, so the mark counts.
func IsOfSecondStore(mark trail.Mark, m *view.Membership) bool {
	if mark.Settled >= m.Milestone().Number() {
		return false
	}
	changes := append(slices.Clip(m.Earlier), m.Since)
	missed := changes[len(changes)-int(min(m.Changes-mark.Settled, uint64(len(changes))))]
	return ids.EraOf(mark.Position.Term) > ids.EraOf(missed.Term)
}
