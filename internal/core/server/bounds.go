package server

import (
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/view"
)

// rememberedMax is the least upper bound on all tenants' timestamps that this server passes on. A store that has gone back as a
// whole can give a lower one until this server's mark has halted it. That mark covers every ceiling that the store then had.
func (s *Server) rememberedMax() stamp.Timestamp { return s.memory.Mark.Limit + s.memory.Offset }

// noteOffsets remembers the highest offset in a delta that the view has followed, for longer than the view or the process lasts.
func (s *Server) noteOffsets(d *view.Delta) {
	s.memory.Offset = max(s.memory.Offset, s.view.LeastOffset, s.view.HighestArchived)
	for _, record := range d.Offsets {
		s.memory.Offset = max(s.memory.Offset, record.InUse)
		if record.Announced != 0 {
			s.marks.awaited = d.Position
		}
	}
	s.noteAdvances(d)
}
