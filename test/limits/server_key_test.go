package limits

import (
	"bytes"
	wirebytes "encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/test/rig"
)

// nearlyEmpty is a CBOR list of records. Every eighth has a field, so that all the memory which they are decoded into is used.
func nearlyEmpty(n int) codec.Part {
	return append(wirebytes.BigEndian.AppendUint32([]byte{0x9a}, uint32(n)), bytes.Repeat([]byte("\xa1\x01\x01\xf6\xf6\xf6\xf6\xf6\xf6\xf6"), n/8)...)
}

// The thief needs only the key of some server, and not its address.
func TestMessagesOfAServerCannotExhaustAMembersMemory(t *testing.T) {
	rig.LongTest(t)
	const allowedMiB = 160
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	key := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Server, Name: "127.0.0.1:1"}))
	for _, try := range []struct {
		name    string
		target  *cluster.Process
		payload []byte
	}{
		{"empty deltas, which no server may send", r.Members()[0], codec.Encode(map[int]any{10: nearlyEmpty(3_200_000)})},
		{"empty replies", r.Members()[1], codec.Encode(map[int]any{13: nearlyEmpty(3_200_000)})},
		{"a frame as large as a snapshot", r.Members()[2], make([]byte, 128<<20)},
	} {
		before := heapMiB(r, try.target)
		rig.SpeakAs(t, key, "127.0.0.1:0", func(*transport.Endpoint, transport.Arrival) {}).Send(try.target.Address, try.payload)
		time.Sleep(2 * time.Second)
		grown := heapMiB(r, try.target) - before
		t.Logf("%s: %s grew by %d MiB", try.name, try.target.Name, grown)
		if grown > allowedMiB {
			t.Errorf("%s: that is over %d MiB", try.name, allowedMiB)
		}
	}
}

// longRoute names many servers, none of which a route of another number names.
func longRoute(number uint64, servers int) wire.Reply {
	route := wire.Route{Group: 1, Seen: ids.Position{Term: 1<<63 + number}}
	for i := range servers {
		route.Members = append(route.Members, ids.Address(fmt.Sprintf("%d%06d", number%10, i)))
	}
	return wire.Reply{Verdict: wire.Redirected, Route: route}
}

const routeLength = 400_000

// The thief answers two forwarded requests, and leaves. The honest server is a primary of other tenants.
func TestRepliesOfAServerCannotHangAnotherServer(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	honest := rig.Without(s.Servers(), s.Server)[0]
	replies := []wire.Reply{longRoute(1, routeLength), longRoute(2, routeLength)}
	s.Server.Kill()
	var asked []wire.RequestID
	var done atomic.Bool
	thief := rig.SpeakAs(t, s.Key, s.Server.Address, func(thief *transport.Endpoint, a transport.Arrival) {
		m, err := msg.Decode(bytes.Clone(a.Payload))
		if err != nil || a.From != honest.Address || m.Requests == nil || done.Load() {
			return
		}
		if asked = append(asked, m.Requests[0].ID); len(asked) == len(replies) { // A request and its repeat.
			done.Store(true)
			for i, reply := range replies {
				reply.ID, reply.Cluster = asked[i], m.Cluster
				thief.Send(a.From, (&msg.Message{Cluster: m.Cluster, Replies: []wire.Reply{reply}}).Encode())
			}
		}
	})
	go rig.TryHTTP(t, s.Credentials(), honest.Address, rig.TakeTimestamp)
	rig.Eventually(t, "the thief has answered", done.Load)
	time.Sleep(time.Second)
	thief.Close()
	response, err := (&http.Client{Timeout: rig.Promise}).Get("http://" + honest.Address + "/readyz")
	if err != nil || response.StatusCode != http.StatusOK {
		t.Errorf("after the thief has left, the honest server does not answer: %v; its CPU time is %v", err, honest.CPUTime())
	}
}

// A call returns when its context ends, whatever a server has said.
func TestRepliesOnAStreamCannotHangAGoClient(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	client := assert.Must(tso.Dial(t.Context(), s.Store(), tso.WithCertificates(s.Credentials().Dir()), tso.WithStreamsOnly()))
	defer func() { go client.Close() }() // That would hang too.
	replies := []wire.Reply{longRoute(1, routeLength), longRoute(2, routeLength)}
	replies[0].Route.Members = slices.Insert(replies[0].Route.Members[1:], 0, ids.Address(s.Server.Address))
	s.Server.Kill()
	var asked atomic.Int64
	_, thief := rig.AnswerStreamsAt(t, s.Key, s.Server.Address, func(wire.Request) wire.Reply { return replies[min(asked.Add(1), 2)-1] })
	go client.Next(rig.Deadline(t, rig.Promise), 1)
	rig.Eventually(t, "the thief has answered twice", func() bool { return asked.Load() >= 2 })
	time.Sleep(time.Second)
	thief.Stop()

	returned := make(chan error, 1)
	go func() {
		_, err := client.Next(rig.Deadline(t, time.Second), 2)
		returned <- err
	}()
	select {
	case <-returned:
	case <-time.After(rig.Promise):
		t.Errorf("a call for another tenant, with a deadline of 1 s, has not returned after %v", rig.Promise)
	}
}
