package server

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/wire"
)

// advanceBy gives tenant 2 an offset.
func (s *fixture) advanceBy(offset stamp.Timestamp) {
	s.submit(catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{2}, To: s.catalog.Time + offset})
	s.commit(catalog.Command{Saved: &catalog.Saved{ByEnough: s.catalog.Applied.Revision}})
}

func TestServerPassesOnNoMaximumBelowWhatItRemembers(t *testing.T) {
	const limit, offset = 2000 * stamp.Second, 500 * stamp.Second
	for given, want := range map[stamp.Timestamp]stamp.Timestamp{limit - 1: limit + offset, 2 * limit: 2 * limit} {
		s := begin(t)
		s.advanceBy(offset)
		s.memory.Mark.Limit = limit
		s.ask(wire.Request{Tenant: wire.AllTenants, Bounds: true, Mode: wire.Forward})
		request := s.forwarded()
		s.reply(s.forwarder.Asked(request.ID), request, wire.Reply{Verdict: wire.Bounded, First: 1, Max: given})
		if got := s.expect(wire.Bounded); got.First != 1 || got.Max != want {
			t.Errorf("the store gave 1 to %d, and the server %d to %d; want 1 to %d", given, got.First, got.Max, want)
		}
	}
}

func TestServerThatForgetsItsViewStillRemembersAnAdvance(t *testing.T) {
	const limit, offset = 2000 * stamp.Second, 500 * stamp.Second
	s := begin(t)
	s.advanceBy(offset)
	s.memory.Mark.Limit = limit
	s.forgetView(s.view.Membership)
	if got := s.rememberedMax(); got != limit+offset {
		t.Errorf("the least maximum is %d; want %d", got, limit+offset)
	}
}

func TestServerThatRestartsStillRemembersAnAdvance(t *testing.T) {
	const limit, offset = 2000 * stamp.Second, 500 * stamp.Second
	s := begin(t)
	s.advanceBy(offset)
	s.Step(s.at, "a", &msg.Message{NextMark: &msg.NextMark{Mark: trail.Mark{Limit: limit}}})

	config := s.config
	config.Memories = []Memory{s.Memory()}
	restarted, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	if got := restarted.rememberedMax(); got != limit+offset {
		t.Errorf("the least maximum is %d; want %d", got, limit+offset)
	}
}
