package cells

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
)

// A cluster that a restore has replaced is shut out, until an operator who has returned to it adds it again, on either side. That gives
// it a later generation, as if it had been restored from its own state. It learns of that from any header, and then withholds its tenants
// and asks the other cells, which take no word of it until then. spec/returns.pml models this.

type replacedError struct {
	cluster ids.ClusterID
	later   Contact
}

func (e *replacedError) Error() string {
	return fmt.Sprintf("a restore has replaced cluster %s with cluster %s. If you have returned to the first for good, run `tso cell add` again, "+
		"with both cells at cluster version 6", e.cluster.Hex(), e.later.Cluster.Hex())
}

// isToldOfReturn reports whether a listing of this cell gives its own cluster a later generation. To start over exposes every tenant to the
// others' word. So a cell that trusts some other authority does that only at its own operator's command.
func (s *State) isToldOfReturn(self Listing, on occasion) bool {
	own := s.Cells[Here]
	return self.Cluster == own.Cluster && self.Generation > own.Generation && (on == addition || len(s.Authorities) == 0)
}

// startOverAs asks the others what has moved [returned_asks]. It may have heard of their restores since it came back, and not of their offsets.
func (s *State) startOverAs(h Host, generation uint64) {
	s.Cells[Here].Generation = generation
	h.StartOver()
	for i := range s.Cells {
		//plant:cells-returned-covers-restores drop
		s.Cells[i].Covered = 0
	}
}

// Reinstated returns the header with which to Add a cell, if its cluster or this one has been replaced, and the cluster that is thereby
// given up. Otherwise it returns nil.
func (s *State) Reinstated(h Host, header Header) (_ Header, later Contact) {
	trial := s.Frozen()
	_, err := trial.meet(inert{h}, header, anyMessage)
	replaced, is := errors.AsType[*replacedError](err)
	if _, kept := h.Advances(); !is || !kept || replaced.later.ID == header[0].ID && !header[0].Summarized {
		return nil, Contact{}
	}
	header = slices.Clone(header)
	for i := range header {
		l := &header[i]
		l.Own, l.OwnRuns = ids.EveryTenant, Runs{} // What was compared before counts no longer.
		if l.ID == replaced.later.ID {
			l.Cluster, l.Generation = replaced.cluster, replaced.later.Generation+1
		}
	}
	return header, replaced.later
}
