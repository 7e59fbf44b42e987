package revocation

import (
	"bytes"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/test/rig"
)

func TestStolenServerThatGaveAWrongValueDoesNoHarmAfterItsRevocation(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{})
	s.MisleadOnce(func(wire.Request) wire.Reply { return wire.Reply{Verdict: wire.Issued, First: 1, Forwarded: true} })
	s.Revoke()
	s.ExpectServed(1)
	s.ExpectServed(2)
}

func TestStolenServerCannotPlantARouteForGood(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{})
	s.MisleadOnce(func(r wire.Request) wire.Reply {
		return wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Group: r.Group, Seen: rig.EndOfTime, Members: []ids.Address{"127.0.0.1:1"}}}
	})
	s.Revoke()
	s.ExpectServed(1)
}

// A route can name any address, including one that the thief keeps.
func TestStolenServerCannotAnswerFromAnotherAddressAfterItsRevocation(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{})
	elsewhere := s.AnswerAt("127.0.0.1:0", func(wire.Request) wire.Reply { return wire.Reply{Verdict: wire.Issued, First: 1, Forwarded: true} })
	s.MisleadOnce(func(r wire.Request) wire.Reply {
		return wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Group: r.Group, Seen: rig.EndOfTime, Members: []ids.Address{ids.Address(elsewhere.LocalAddr().String())}}}
	})
	s.Revoke()
	if got, err := s.Client.Next(rig.Deadline(t, rig.Promise), 1); got <= s.Last {
		t.Errorf("long after the revocation, the honest client got %d, %v, after %d had been issued", got, err, s.Last)
	}
}

// A server forwards through a client core too. A false route there would keep the tenant from HTTP, gRPC and PD callers.
func TestStolenServerCannotPlantARouteInAnotherServerForGood(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	group := s.StatusNow().GroupOf(1)
	honest := s.Servers()[slices.IndexFunc(s.Servers(), func(p *cluster.Process) bool { return !slices.Contains(group.Members, p.Address) })]
	ask := func() int { return rig.TryHTTP(t, s.Credentials(), honest.Address, rig.TakeTimestamp) }
	if status := ask(); status != http.StatusOK {
		t.Fatalf("before the theft: %d", status)
	}
	s.Server.Kill()
	var thief *transport.Endpoint
	var answers atomic.Int64
	thief = assert.Must(transport.Listen(transport.Config{Listen: s.Server.Address, Credentials: s.Key, Log: slog.New(slog.DiscardHandler),
		Keyring: ticket.NewKeyring(trust.Server, 0, &s.Key.Revoked),
		Receive: func(arrivals []transport.Arrival) {
			for _, a := range arrivals {
				m, err := msg.Decode(bytes.Clone(a.Payload))
				if err != nil || a.From != honest.Address {
					continue
				}
				for _, r := range m.Requests {
					route := wire.Route{Group: r.Group, Seen: rig.EndOfTime, Members: []ids.Address{"127.0.0.1:1"}}
					thief.Send(a.From, (&msg.Message{Cluster: m.Cluster, Replies: []wire.Reply{{ID: r.ID, Cluster: m.Cluster, Verdict: wire.Redirected, Route: route}}}).Encode())
					answers.Add(1)
				}
			}
		}}))
	thief.Start()
	ask()
	thief.Close()
	t.Logf("the thief sent %d replies", answers.Load())
	s.Revoke()
	for late := time.Now().Add(rig.Promise); ask() != http.StatusOK; {
		if time.Now().After(late) {
			t.Fatalf("long after the revocation, the honest server %s still answers %d for tenant 1; its /readyz is %d",
				honest.Address, ask(), rig.TryHTTP(t, nil, honest.Address, "GET /readyz"))
		}
	}
}
