package member

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/store/grant"
	"github.com/ledgerline/tso/internal/core/view"
)

func TestRevocationVoidsWhatRenewalsHaveSaid(t *testing.T) {
	config := store.Config{
		Self: "a:1", Peers: []ids.Address{"a:1", "b:1", "c:1", "d:1"},
		Rand: rand.New(rand.NewPCG(1, 2)), GrantLock: new(sync.Mutex), Log: slog.New(slog.DiscardHandler),
	}
	n := &Node{member: assert.Must(store.New(config, clock.Now(), raftlog.Image{})), writes: make(chan []raftlog.Write, 1)}
	n.Network.Credentials = new(trust.Credentials)

	grants, since := n.member.Grants, ids.Position{Term: 1, Revision: 1}
	const secret = ids.Secret(77)
	server := view.Server{Address: "s:1", Incarnation: secret.Incarnation(), Lease: time.Second, State: view.Live}
	grants.UpdateServers(grant.Standing{Cluster: 7, Serving: true, MembersSince: since}, []view.Server{server})
	grants.Answer(clock.Now(), server.Address, 7, &msg.Renew{
		Incarnation: server.Incarnation, Round: 1, Length: time.Second, View: since, Fenced: since, AsksLanes: true, Vouched: ids.Nonce(secret),
	})
	server.State = view.Dismissing
	grants.Release(&server)

	knows := func() bool {
		n.takeEffects()
		return len(grants.Taken([]ids.Incarnation{server.Incarnation})) > 0
	}
	if !knows() {
		t.Fatal("the member does not know what the server took, so this test proves nothing")
	}
	n.Network.Credentials.Revoked.Add(time.Now(), []ids.RevokedKey{{Key: 7, Until: time.Now().Add(time.Hour).UnixMilli()}})
	if knows() {
		t.Error("the member still goes by a renewal that the revoked key may have sent")
	}
}
