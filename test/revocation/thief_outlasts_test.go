package revocation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// These tests use the theft of stolen_server_test.go.

var falseValue = wire.Reply{Verdict: wire.Issued, First: 1, Forwarded: true}

// The thief holds the server's address for a second, and afterwards only an address of its own.
func TestStolenServerCannotKeepAClientFromVerifyingItsRoute(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{})
	var changes atomic.Uint64
	elsewhere := s.AnswerAt("127.0.0.1:0", func(r wire.Request) wire.Reply {
		n, reply := changes.Add(1), falseValue
		if r.Mode == wire.Locate {
			reply = wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Seen: ids.Position{Term: n}}}
			for i := range uint64(3) {
				reply.Route.Members = append(reply.Route.Members, ids.Address(fmt.Sprintf("127.9.%d.%d:1", n%250, i+1)))
			}
		}
		reply.Membership = uint8(n%255 + 1)
		return reply
	})
	s.Server.Kill()
	socket := s.AnswerAt(s.Server.Address, func(r wire.Request) wire.Reply {
		return wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Group: r.Group, Seen: rig.EndOfTime, Members: []ids.Address{ids.Address(elsewhere.LocalAddr().String())}}}
	})
	defer rig.KeepCalling(s.Client)()
	time.Sleep(time.Second)
	socket.Close()
	s.Revoke()
	s.ExpectTrueValue(s.Client)
}

// The thief gives the server's address up before the revocation.
// The client has a second tenant at an honest server, which tells it to get a new ticket.
func TestStolenServerCannotAnswerAsTheStoreOnAStream(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{})
	assert.Must(s.Client.Next(rig.Deadline(t, rig.Promise), 2))
	s.Server.Kill()
	elsewhere := s.AnswerAt("127.0.0.1:0", func(wire.Request) wire.Reply { return falseValue })
	redirect := func(term uint64, to string) wire.Reply {
		return wire.Reply{Verdict: wire.Redirected, Route: wire.Route{Seen: ids.Position{Term: 1<<63 + term}, Members: []ids.Address{ids.Address(to)}}}
	}

	// A route that names only the thief, and then silence, make a client that uses datagrams open a stream.
	var routed atomic.Bool
	socket := s.AnswerAt(s.Server.Address, func(wire.Request) wire.Reply {
		routed.Store(true)
		return redirect(1, s.Server.Address)
	})
	var streamed, located atomic.Int64
	_, thief := rig.AnswerStreamsAt(t, s.Key, s.Server.Address, func(r wire.Request) (reply wire.Reply) {
		switch {
		case r.Mode == wire.Locate && located.Add(1) == 1:
			reply = redirect(1, s.Server.Address) // This adds the thief to the store's addresses.
		case r.Mode == wire.Locate:
			reply = redirect(2, "127.0.0.1:1") // This is taken for a member's answer, and replaces them.
		default:
			streamed.Add(1)
			reply = redirect(2, elsewhere.LocalAddr().String())
		}
		reply.Membership = 1
		return reply
	})
	defer rig.KeepCalling(s.Client)()
	rig.Eventually(t, "the client asks the thief", routed.Load)
	socket.Close()
	time.Sleep(4 * time.Second)
	thief.Stop()
	t.Logf("on a stream, the thief was asked %d times for values and %d times where the store is", streamed.Load(), located.Load())

	s.Revoke()
	if _, err := s.Client.Next(rig.Deadline(t, rig.Promise), 2); err != nil {
		t.Errorf("after the revocation, the honest client gets for another tenant: %v", err)
	}
	s.ExpectTrueValue(s.Client)
}
