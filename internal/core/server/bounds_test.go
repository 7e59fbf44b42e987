package server

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestServerPassesOnNoMaximumBelowWhatItRemembers(t *testing.T) {
	const limit, offset = 2000 * stamp.Second, 500 * stamp.Second
	for given, want := range map[stamp.Timestamp]stamp.Timestamp{limit - 1: limit + offset, 2 * limit: 2 * limit} {
		s := begin(t)
		s.view.Version, s.view.Offsets[2], s.memory.Mark.Limit = version.Bounds, catalog.Offset{InUse: offset}, limit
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
	s.view.Offsets[2], s.memory.Mark.Limit = catalog.Offset{InUse: offset}, limit
	s.forgetView(s.view.Membership)
	if got := s.rememberedMax(); got != limit+offset {
		t.Errorf("the least maximum is %d; want %d", got, limit+offset)
	}
}
