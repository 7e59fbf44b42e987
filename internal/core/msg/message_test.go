package msg

import (
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

var (
	request  = wire.Request{ID: 1, Cluster: 2, Tenant: 3, Count: 4, Group: 5, Seen: ids.Position{Term: 6, Revision: 7}, Mode: wire.Direct, Acknowledge: true}
	redirect = wire.Reply{ID: 1, Verdict: wire.Redirected, WasParked: true, Route: wire.Route{Group: 4, Members: []ids.Address{"a:1"}}}
	issued   = wire.Reply{ID: 2, Cluster: 2, Verdict: wire.Issued, First: 9, Forwarded: true}
)

func TestForwardedRequestsAndTheirRepliesArriveWholeAndAreUrgent(t *testing.T) {
	for _, sent := range []Message{{Requests: []wire.Request{request, request}}, {Replies: []wire.Reply{redirect, issued}}} {
		var got Message
		if err := codec.Decode(sent.Encode(), &got); err != nil || !reflect.DeepEqual(got, sent) || !got.Urgent() {
			t.Errorf("%+v came back as %+v, urgent %t: %v", sent, got, got.Urgent(), err)
		}
	}
}

func TestRepliesToOnePeerShareMessagesOfMaxBatchAtMost(t *testing.T) {
	var o Outbox
	for range MaxBatch + 1 {
		o.Answer(Peer("a:1"), issued)
	}
	o.Answer("a client", issued)
	o.Answer(Peer("b:1"), issued)
	o.Send("b:1", &Message{Renew: &Renew{}})
	o.Answer(Peer("b:1"), issued)

	type batch struct {
		to      ids.Address
		replies int
	}
	var got []batch
	for _, m := range o.Messages {
		got = append(got, batch{m.To, len(m.Message.Replies)})
	}
	if want := []batch{{"a:1", MaxBatch}, {"a:1", 1}, {"b:1", 1}, {"b:1", 0}, {"b:1", 1}}; !reflect.DeepEqual(got, want) || len(o.Answers) != 1 {
		t.Errorf("got the messages %v and %d answers; want %v and 1", got, len(o.Answers), want)
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(codec.Encode(Message{
		Cluster: 1, Requests: []wire.Request{request}, Replies: []wire.Reply{redirect, issued},
		Heartbeat: &Heartbeat{Last: ids.Position{Term: 5, Revision: 6}},
	}))
	for _, message := range leaseMessages() {
		f.Add(message.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := Decode(data)
		if err != nil {
			return
		}
		written := message.Encode()
		same := func(written, read byte) bool { return written == read || written == 1 && read > 1 } // Any byte but zero is read as true.
		if again, err := Decode(written); message.AboutLease() && (err != nil || !slices.EqualFunc(written, data, same) || !reflect.DeepEqual(again, message)) {
			t.Errorf("%x was read as a message that is written as %x", data, written)
		}
	})
}

// BenchmarkJoinDeltas times what a member does for each server that has missed some changes of other servers.
func BenchmarkJoinDeltas(b *testing.B) {
	parts := make([]*Message, 100)
	for i := range parts {
		parts[i] = FrozenDelta(&view.Delta{Cluster: 1, Servers: []view.Server{{Address: "server:7400"}}, Resumed: make([]view.Resumed, 20)})
	}
	for b.Loop() {
		JoinDeltas(parts)
	}
}
