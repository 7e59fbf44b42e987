package wire

import (
	"reflect"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestWhatAReplySaysOfCellsSurvivesADatagramAndFitsItsRoom(t *testing.T) {
	descent := &Descent{Founder: 5, Restored: 1 << 58, Ancestors: 2}
	routed := redirect
	routed.Descent = descent
	for _, c := range []struct {
		reply Reply
		room  int
	}{
		{Reply{Verdict: WrongCluster, Descent: descent}, LeastRoom},
		{routed, redirect.room()},
		{Reply{Verdict: UnknownTenant, Reason: Moved, MovedTo: &MovedTo{Name: strings.Repeat("x", 63), Founder: 7}}, UsualRoom},
	} {
		datagram := encodeReplies(nil, c.room, c.reply)
		if got := assert.Must(ParseReplies(nil, datagram)); !reflect.DeepEqual(got[0], c.reply) || len(datagram)+EnvelopeBytes > c.room {
			t.Errorf("%+v came back as %+v, in %d bytes of a room of %d", c.reply, got, len(datagram)+EnvelopeBytes, c.room)
		}
	}
}

// Without its destination it would pass for a deletion.
func TestMoveThatDoesNotFitAsksForRoom(t *testing.T) {
	moved := request
	moved.Basic = false
	reply := moved.TellMoved(&MovedTo{Name: "east", Founder: 7})
	got := assert.Must(ParseReplies(nil, encodeReplies(nil, LeastRoom, reply)))[0]
	if got.Verdict != Redirected || got.RoomNeeded < reply.room() {
		t.Errorf("got %+v", got)
	}
}

func TestEarlierReleasesAreToldOfAMoveInTheLayoutThatTheyKnow(t *testing.T) {
	old, _, _ := ParseRequests(nil, EncodeRequests(nil, 0, request))
	datagram := encodeReplies(nil, FullRoom, old[0].TellMoved(&MovedTo{Name: "east", Founder: 7}))
	if want := encodeReplies(nil, FullRoom, Reply{Verdict: UnknownTenant, Reason: Moved}); string(datagram) != string(want) {
		t.Errorf("got %x; want %x", datagram, want)
	}
}
