package server

import "github.com/ledgerline/tso/internal/base/stamp"

// highestOffset is that of all tenants, in the view with some number and in those that were forgotten before it.
type highestOffset struct {
	value stamp.Timestamp
	view  uint64
}

// rememberedMax is the least upper bound on all tenants' timestamps that this server passes on. A store that has gone back as a
// whole gives a lower one until this server's mark has halted it. That mark covers every ceiling that the store then had.
func (s *Server) rememberedMax() stamp.Timestamp {
	s.noteOffsets()
	return s.memory.Mark.Limit + s.highestOffset.value
}

func (s *Server) noteOffsets() {
	offset := &s.highestOffset
	if offset.view != s.views {
		*offset = highestOffset{max(offset.value, s.view.LeastOffset), s.views}
		for _, record := range s.view.Offsets {
			offset.value = max(offset.value, record.InUse)
		}
	}
}
