package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestAFloodOfCreationsPushesOutNoOtherCommand(t *testing.T) {
	s := small(t)
	s.do(by("alice", 1, Operation{Kind: Pause}))
	for range 300 {
		s.commit(Command{Note: &Event{Kind: CommandEvent, What: "backup"}})
	}
	for i := range 2 * MaxEvents {
		s.do(by("bob", uint64(2+i), create(0, ids.TenantID(1000+i))))
	}
	if !slices.ContainsFunc(s.History.Events(), func(e *Event) bool { return e.By == "alice" }) {
		t.Error("the operator's command was pushed out")
	}
}
