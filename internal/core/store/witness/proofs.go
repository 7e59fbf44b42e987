package witness

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
)

// proof is a mark that a server has shown, and that the member's catalog does not admit. A mark is signed, so one is enough, and it
// counts though its server has fallen silent. Nearly all of them only show that the member lags, and go when it has caught up.
type proof struct {
	mark   trail.Mark
	lost   bool // The store lacks the entry, and not just this member.
	waived bool // An operator has accepted that.
}

// needsOperator reports whether a restart must wait, if its log lacks the proof's entry.
//
//plant:no-operator value = false
func (p proof) needsOperator(c *catalog.Catalog) bool { return !p.waived && !c.HasCommandsOf(p.mark) }

// addProof records a witness's proof, unless that witness has proved a loss already.
func (e *Evidence) addProof(witness ids.Address, shown proof) {
	if old, known := e.proofs[witness]; !old.lost && (known || len(e.proofs) < maxWitnesses) {
		shown.waived = shown.waived || old.waived && old.mark == shown.mark
		e.proofs[witness] = shown
	}
}

// waive records that an operator has overruled a witness.
func (e *Evidence) waive(witness ids.Address) {
	if shown, known := e.proofs[witness]; known {
		shown.waived = true
		e.proofs[witness] = shown
	}
}

// Loss returns one proof of a loss, or nil. It prefers one that needs an operator.
func (e *Evidence) Loss(c *catalog.Catalog) (found *msg.Loss) {
	for _, witness := range slices.Sorted(maps.Keys(e.proofs)) {
		if shown := e.proofs[witness]; shown.lost {
			found = &msg.Loss{Witness: witness, Mark: shown.mark}
			if shown.needsOperator(c) {
				break
			}
		}
	}
	return found
}

// Waiver returns what the next restart must record.
func (e *Evidence) Waiver(c *catalog.Catalog) (w trail.Waiver) {
	for _, witness := range slices.Sorted(maps.Keys(e.proofs)) {
		if shown := e.proofs[witness]; !shown.needsOperator(c) {
			w.Add(shown.mark)
			w.Commands = w.Commands || c.Version >= version.WaiversAskCells && !c.HasCommandsOf(shown.mark)
		}
	}
	return w
}

// proofsAgainst returns the witnesses against a restart from a log that ends at last. A store that has gone back may have had
// elections since, so a later term does not make up for a loss.
func (e *Evidence) proofsAgainst(last ids.Position, c *catalog.Catalog) (found []Witness) {
	for witness, shown := range e.proofs {
		entry := shown.mark.Position
		lacks := last.Before(entry) || last.Revision < entry.Revision || c.Compare(shown.mark) == catalog.Contradicted
		if lacks && shown.needsOperator(c) {
			found = append(found, signed(witness, entry))
		}
	}
	return found
}

func signed(witness ids.Address, entry ids.Position) Witness {
	return Witness{witness, fmt.Sprintf("revision %d, and has a member's signature for it", entry.Revision)}
}

// NeedsOperator reports whether some mark proves a command that a catalog lacks, and whose loss nobody has accepted.
func (e *Evidence) NeedsOperator(c *catalog.Catalog) bool {
	return e.anyProof(func(shown proof) bool { return shown.needsOperator(c) })
}

// Prefers reports whether one catalog has such a command, and the other lacks it.
func (e *Evidence) Prefers(c, other *catalog.Catalog) bool {
	return e.anyProof(func(shown proof) bool {
		return shown.needsOperator(other) && !other.Admits(shown.mark) && c.HasCommandsOf(shown.mark)
	})
}

// ProvesCommandsOf reports whether some mark shows that a catalog's last command was committed.
func (e *Evidence) ProvesCommandsOf(c *catalog.Catalog) bool {
	return e.anyProof(func(shown proof) bool { return shown.mark.Command == c.Trail.Command })
}

func (e *Evidence) anyProof(is func(proof) bool) bool {
	for _, shown := range e.proofs {
		if is(shown) {
			return true
		}
	}
	return false
}

// NoteMark keeps a mark that the catalog does not admit.
func (e *Evidence) NoteMark(now clock.Instant, from ids.Address, mark trail.Mark) {
	e.addProof(from, proof{mark: mark, waived: e.Overruled(now, from)})
}

// NoteLoss records that the whole store lacks a mark's entry.
func (e *Evidence) NoteLoss(now clock.Instant, loss msg.Loss) {
	e.addProof(loss.Witness, proof{mark: loss.Mark, lost: true, waived: e.Overruled(now, loss.Witness)})
}

// DropAdmitted drops the marks that the catalog has come to admit, or that the latest membership shows to be a second store's.
func (e *Evidence) DropAdmitted(c *catalog.Catalog, latest *view.Membership) {
	maps.DeleteFunc(e.proofs, func(_ ids.Address, shown proof) bool {
		return catalog.IsOfSecondStore(shown.mark, latest) || c.Compare(shown.mark) == catalog.Admitted
	})
}

// HasMarks reports whether any mark is kept.
func (e *Evidence) HasMarks() bool { return len(e.proofs) > 0 }

// Marks returns a copy of the marks that are kept, by witness.
func (e *Evidence) Marks() map[ids.Address]trail.Mark {
	marks := make(map[ids.Address]trail.Mark, len(e.proofs))
	for witness, shown := range e.proofs {
		marks[witness] = shown.mark
	}
	return marks
}
