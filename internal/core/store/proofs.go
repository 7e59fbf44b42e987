package store

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// proofs are the marks that servers have shown, and that the member's catalog does not admit. A mark is signed, so one is enough,
// and it counts though its server has fallen silent. Nearly all of them only show that the member lags, and go when it has caught up.
type proofs struct {
	byWitness map[ids.Address]proof
	checked   clock.Instant // When the member last asked the others whether they have the entries.
	shared    clock.Instant // When it last told them of a loss.
}

type proof struct {
	mark   catalog.Mark
	lost   bool // The store lacks the entry, and not just this member.
	waived bool // An operator has accepted that.
}

// needsOperator reports whether a restart must wait, if its log lacks the proof's entry.
func (p proof) needsOperator(c *catalog.Catalog) bool { return !p.waived && !c.HasCommandsOf(p.mark) }

// add records a witness's proof, unless that witness has proved a loss already.
func (p *proofs) add(witness ids.Address, shown proof) {
	if old, known := p.byWitness[witness]; !old.lost && (known || len(p.byWitness) < maxWitnesses) {
		shown.waived = shown.waived || old.waived && old.mark == shown.mark
		p.byWitness[witness] = shown
	}
}

// waive records that an operator has overruled a witness.
func (p *proofs) waive(witness ids.Address) {
	if shown, known := p.byWitness[witness]; known {
		shown.waived = true
		p.byWitness[witness] = shown
	}
}

// loss returns one proof of a loss, or nil. It prefers one that needs an operator.
func (p *proofs) loss(c *catalog.Catalog) (found *msg.Loss) {
	for _, witness := range slices.Sorted(maps.Keys(p.byWitness)) {
		if shown := p.byWitness[witness]; shown.lost {
			found = &msg.Loss{Witness: witness, Mark: shown.mark}
			if shown.needsOperator(c) {
				break
			}
		}
	}
	return found
}

// waiver returns what the next restart must record.
func (p *proofs) waiver(c *catalog.Catalog) (w catalog.Waiver) {
	for _, witness := range slices.Sorted(maps.Keys(p.byWitness)) {
		if shown := p.byWitness[witness]; !shown.needsOperator(c) {
			w.Add(shown.mark)
		}
	}
	return w
}

// against returns the witnesses against a restart from a log that ends at last. A store that has gone back may have had
// elections since, so a later term does not make up for a loss.
func (p *proofs) against(last ids.Position, c *catalog.Catalog) (found []Witness) {
	wentBack := p.loss(c) != nil // A halted store can check no further proof.
	for witness, shown := range p.byWitness {
		entry := shown.mark.Position
		lacks := last.Before(entry) || wentBack && (last.Revision < entry.Revision || c.Compare(shown.mark) == catalog.Contradicted)
		if lacks && shown.needsOperator(c) {
			found = append(found, Witness{witness, fmt.Sprintf("revision %d, and has a member's signature for it", entry.Revision)})
		}
	}
	return found
}
