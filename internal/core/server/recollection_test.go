package server

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestTheLatestAdvanceIsRememberedAmongAnyNumberOfGreaterOnes(t *testing.T) {
	s, offsets := new(Server), map[ids.TenantID]view.Offset{}
	for tenant := range ids.TenantID(4 * msg.MaxAdvanced) {
		offsets[100+tenant] = view.Offset{InUse: 9 * stamp.Second}
	}
	s.noteOffsets(&view.Delta{Offsets: offsets})
	for _, offset := range []stamp.Timestamp{stamp.Second, 2 * stamp.Second} {
		offsets[7] = view.Offset{InUse: offset}
		s.noteOffsets(&view.Delta{Offsets: map[ids.TenantID]view.Offset{7: offsets[7]}})
	}
	s.noteOffsets(&view.Delta{Whole: true, Offsets: offsets}) // As after a restart.

	all := s.Memory().Advanced
	own := slices.DeleteFunc(slices.Clone(all), func(a msg.Advanced) bool { return a.Tenant != 7 })
	if len(all) != msg.MaxAdvanced || !slices.Equal(own, []msg.Advanced{{Tenant: 7, Offset: 2 * stamp.Second}}) {
		t.Errorf("it remembers %d advances, and of tenant 7 these: %v", len(all), own)
	}
}

func TestARunningServerTellsTheStoreThatHasTakenItsOwnsAddresses(t *testing.T) {
	s := begin(t)
	s.advanceBy(500 * stamp.Second)
	s.Step(s.at, "a", &msg.Message{NextMark: &msg.NextMark{Mark: trail.Mark{Limit: stamp.Second}}})
	other := s.view.Cluster + 1
	s.Step(s.at.Add(time.Minute), "a", &msg.Message{Cluster: other, Grant: &msg.Grant{}})
	told := s.sent(func(m *msg.Message) bool { return m.Recollection != nil })
	if told == nil || told.Cluster != other || len(told.Recollection.Advanced) != 1 {
		t.Errorf("it sent %+v", told)
	}
}
