package api

import (
	"context"
	"testing"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// answering is an oracle that leaves each reply to a function.
type answering func(reply func(wire.Reply))

func (a answering) Ask(_ wire.Request, reply func(wire.Reply)) { a(reply) }

func (answering) Ready() error { return nil }

// The scenario is repeated many times, because a pool that recycles memory between calls may not do so every time.
func TestTheReplyToACallerThatGaveUpReachesNoOther(t *testing.T) {
	gaveUp, cancel := context.WithCancel(t.Context())
	cancel()
	request := wire.Request{Tenant: 42, Count: 1}
	for first := stamp.Timestamp(1); first < 200; first += 2 {
		var late func(wire.Reply)
		calls := &plainCalls{oracle: answering(func(reply func(wire.Reply)) { late = reply })}
		if got, err := calls.ask(gaveUp, request); err == nil {
			t.Fatalf("a request that was never answered got %+v", got)
		}
		late(wire.Reply{Verdict: wire.Issued, First: first})

		calls.oracle = answering(func(reply func(wire.Reply)) { go reply(wire.Reply{Verdict: wire.Issued, First: first + 1}) })
		if got, err := calls.ask(t.Context(), request); err != nil || got.First != first+1 {
			t.Fatalf("the next caller got %d, %v; want its own %d", got.First, err, first+1)
		}
	}
}
