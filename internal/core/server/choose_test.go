package server

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A server whose cluster has revoked a key refuses every request of a server that has no view, without looking at it.
func TestRefusalDoesNotSayThatAClusterHasHadAnAddress(t *testing.T) {
	stranger := begin(t)
	stranger.view.RevokedKeys.Revision = 1
	newcomer, err := New(Config{
		Self: "new", Store: []ids.Address{"me", "x", "y", "z"}, Rand: rand.New(rand.NewPCG(3, 4)), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	var replies []wire.Reply
	for now := clock.Instant(time.Hour); now < clock.Instant(time.Hour+5*time.Second); now = now.Add(10 * time.Millisecond) {
		newcomer.Outbox.Reset()
		newcomer.Tick(now, 0)
		for _, sent := range newcomer.Outbox.Messages {
			if sent.To == "me" {
				stranger.Step(stranger.at, "new", sent.Message)
			}
		}
		for _, sent := range stranger.Outbox.Messages {
			replies = append(replies, sent.Message.Replies...)
			newcomer.Step(now, "me", sent.Message)
		}
		stranger.Outbox.Reset()
	}
	if len(replies) == 0 {
		t.Fatal("the other cluster's server was never asked")
	}
	if newcomer.choice.cluster != 0 {
		t.Errorf("the server chose cluster %d, which has one of its four addresses and answered %+v", newcomer.choice.cluster, replies[0])
	}
}

// A thousand servers may be asking, and a member answers under its core's lock.
func TestServerThatHasLongBeenChoosingAsksLittle(t *testing.T) {
	store := []ids.Address{"a", "b", "c", "d", "e", "f"}
	s, err := New(Config{Self: "new", Store: store, Rand: rand.New(rand.NewPCG(3, 4)), Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	const began = clock.Instant(time.Hour)
	questions := 0
	for now := began; now.Sub(began) < 4*time.Second; now = now.Add(time.Millisecond) {
		s.Outbox.Reset()
		s.Ask(now, wire.Request{Tenant: 1, Count: 1}, func(wire.Reply) {}) // With a caller it does not rest.
		s.Tick(now, 0)
		var replies []wire.Reply
		for _, sent := range s.Outbox.Messages {
			for _, request := range sent.Message.Requests {
				if sent.To == "a" && identity.IsName(request.Cluster) {
					replies = append(replies, wire.Reply{ID: request.ID, Cluster: 1, Verdict: wire.Redirected})
				}
			}
		}
		if replies != nil { // The member answers, but grants nothing, as before the store's restart.
			s.Step(now, "a", &msg.Message{Cluster: 1, Replies: replies})
		}
		if now.Sub(began) >= 3*time.Second {
			questions += len(replies)
		}
	}
	if s.choice.cluster != 1 || questions == 0 || questions > 5 {
		t.Errorf("the server chose cluster %d, and asked a member %d questions in its fourth second; want cluster 1, and 1 to 5", s.choice.cluster, questions)
	}
}
