package server

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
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
