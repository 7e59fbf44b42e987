package wire

import (
	"encoding/hex"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

const firstID = 0x1122334455667780

var (
	seen    = ids.Position{Term: 0x6b3b72a0000001, Revision: 812}
	request = Request{
		ID: firstID, Cluster: 0xc1, Tenant: 42, Count: 1, Group: 7, Seen: seen,
		Mode: Direct, Acknowledge: true, Client: 0xbeef, Zone: ZoneTag("east"), Basic: true,
	}
	plain  = Request{ID: firstID + 1, Cluster: 0xc1, Tenant: 43, Count: 100, Acknowledge: true, Client: 0xbeef, Zone: ZoneTag("east"), Basic: true}
	issued = Reply{
		ID: firstID, Cluster: 0xc1, Verdict: Issued, First: 471612979082428416,
		Held: 350 * time.Microsecond,
	}
	parked    = Reply{ID: firstID + 1, Cluster: 0xc1, Verdict: Parked, Reason: Forwarding}
	forwarded = Reply{
		ID: firstID + 1, Cluster: 0xc1, Verdict: Issued, First: 471612979082690560, Forwarded: true, WasParked: true,
	}
	redirect = Reply{
		ID: firstID, Cluster: 0xc1, Verdict: Redirected,
		Route: Route{Group: 7, Seen: seen, Members: []ids.Address{"10.0.0.1:7101", "10.0.0.2:7101"}},
	}
)

func withForwarder(reply Reply, forwarder ids.Address) Reply {
	reply.Forwarder = forwarder
	return reply
}

// largestReply needs FullRoom.
func largestReply() Reply {
	long := ids.Address(strings.Repeat("x", ids.MaxNameBytes))
	reply := withForwarder(issued, long)
	reply.Route = Route{Group: 7, Members: []ids.Address{long, long, long}}
	return reply
}

func encodeReplies(buffer []byte, room int, replies ...Reply) []byte {
	var encoder ReplyEncoder
	encoder.Reset(buffer)
	for i := range replies {
		encoder.Add(&replies[i], room)
	}
	return encoder.Finish()
}

func vectors() map[string][]byte {
	return map[string][]byte{
		"request":   EncodeRequests(nil, 0, request),
		"issued":    encodeReplies(nil, LeastRoom, issued),
		"redirect":  encodeReplies(nil, UsualRoom, redirect),
		"noroom":    encodeReplies(nil, LeastRoom, redirect),
		"busy":      encodeReplies(nil, UsualRoom, withForwarder(issued, "10.0.0.3:7101")),
		"pair":      EncodeRequests(nil, 0, request, plain),
		"parked":    encodeReplies(nil, LeastRoom, issued, parked),
		"forwarded": encodeReplies(nil, LeastRoom, forwarded),
	}
}

// parse returns the error from parsing a datagram as the kind that it was made as.
func parse(kind byte, datagram []byte) (err error) {
	if kind == kindRequest {
		_, _, err = ParseRequests(nil, datagram)
	} else {
		_, err = ParseReplies(nil, datagram)
	}
	return err
}

// reseal gives a datagram that has been changed a correct checksum.
func reseal(datagram []byte) []byte {
	return finish(slices.Clone(datagram[:len(datagram)-checksumBytes]))
}

func TestDatagramsAreTheVectorsInTheSpecification(t *testing.T) {
	document, err := os.ReadFile("../../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	for name, datagram := range vectors() {
		vector := regexp.MustCompile("(?s)```vector-" + name + "\n(.*?)```").FindSubmatch(document)
		if got := hex.EncodeToString(datagram); vector == nil || strings.Join(strings.Fields(string(vector[1])), "") != got {
			t.Errorf("vector-%s should be %s", name, got)
		}
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	for name, datagram := range vectors() {
		kind := datagram[0]
		for bit := range 8 * len(datagram) {
			datagram[bit/8] ^= 1 << (bit % 8)
			if parse(kind, datagram) == nil {
				t.Fatalf("accepted %s with bit %d flipped", name, bit)
			}
			datagram[bit/8] ^= 1 << (bit % 8)
		}
	}
}

// A request that is cut short has less than LeastRoom, even if only padding is lost.
func TestAShortenedDatagramIsRefusedDespiteACorrectChecksum(t *testing.T) {
	for name, datagram := range vectors() {
		for size := checksumBytes; size < len(datagram); size++ {
			if parse(datagram[0], reseal(datagram[:size])) == nil {
				t.Fatalf("accepted %d of the %d bytes of %s", size, len(datagram), name)
			}
		}
	}
}

func TestADatagramThatMiscountsItsEntriesIsRefused(t *testing.T) {
	for name, datagram := range vectors() {
		for _, count := range []byte{0, datagram[2] + 1, MaxRequests + 1, 255} {
			datagram[2] = count
			if parse(datagram[0], reseal(datagram)) == nil {
				t.Errorf("accepted %s with a count of %d", name, count)
			}
		}
	}
}

func TestAnotherVersionIsRefusedByName(t *testing.T) {
	for name, datagram := range vectors() {
		for _, other := range []byte{version - 1, version + 1} {
			datagram[1] = other
			if err := parse(datagram[0], reseal(datagram)); err == nil || !strings.Contains(err.Error(), fmt.Sprint("version ", other)) {
				t.Errorf("%s in version %d gave %v; want it to name the version", name, other, err)
			}
		}
	}
}

// In the worst case every request is acknowledged, and then answered in a datagram of its own with the largest reply that fits.
func TestAllRepliesTogetherAreNeverLargerThanTheirDatagram(t *testing.T) {
	for count := 1; count <= RequestsThatFit(MaxDatagramBytes, LeastRoom); count++ {
		for size := range MaxDatagramBytes + 1 {
			datagram := EncodeRequests(nil, size, slices.Repeat([]Request{request}, count)...)
			_, room, err := ParseRequests(nil, datagram)
			if err != nil {
				t.Fatal(err)
			}
			fillsItsRoom := withForwarder(issued, ids.Address(strings.Repeat("x", min(max(room-LeastRoom-1, 0), 255))))
			for _, answer := range []Reply{issued, redirect, fillsItsRoom, largestReply()} {
				// The envelope of the acknowledgements is left out, because the request's own envelope is larger.
				total := len(encodeReplies(nil, room, slices.Repeat([]Reply{parked}, count)...)) +
					count*(EnvelopeBytes+len(encodeReplies(nil, room, answer)))
				if total > len(datagram) {
					t.Fatalf("%d requests in %d bytes got %d bytes of replies like %+v", count, len(datagram), total, answer)
				}
			}
		}
	}
}

func TestAReplyWithoutRoomKeepsItsValuesAndSaysHowMuchRoomItNeeds(t *testing.T) {
	reply := largestReply()
	for room := LeastRoom; room <= FullRoom; room++ {
		got, err := ParseReplies(nil, encodeReplies(nil, room, reply))
		if err != nil {
			t.Fatal(err)
		}
		want := reply
		if room < FullRoom {
			want = issued
			want.RoomNeeded = (FullRoom + roomUnit - 1) / roomUnit * roomUnit
		}
		if !reflect.DeepEqual(got, []Reply{want}) {
			t.Fatalf("with a room of %d, got %+v; want %+v", room, got, want)
		}
	}
}

func TestAMilestoneIsTheLastToBeLeftOutOfAReply(t *testing.T) {
	reply := withForwarder(issued, "10.0.0.3:7101")
	reply.Milestone = ids.MilestoneKey{}.Sign(ids.MilestoneOf(3, seen))
	for room := LeastRoom; room <= UsualRoom; room++ {
		encoded, want := encodeReplies(nil, room, reply, parked), reply
		if room < 118 {
			want.Forwarder, want.RoomNeeded = "", 120
		}
		if room < 104 {
			want.Milestone, want.MilestoneLeftOut = ids.Milestone{}, true
		}
		got, err := ParseReplies(nil, encoded)
		if err != nil || !reflect.DeepEqual(got, []Reply{want, parked}) || EnvelopeBytes+len(encoded) > room {
			t.Fatalf("with a room of %d, got %+v in %d bytes, %v; want %+v", room, got, len(encoded), err, want)
		}
	}
}

func TestAsManyRequestsAsFitMakeADatagramThatFits(t *testing.T) {
	for room := LeastRoom; room <= FullRoom; room++ {
		count := RequestsThatFit(MaxDatagramBytes, room)
		datagram := EncodeRequests(nil, DatagramBytes(count, room), slices.Repeat([]Request{request}, count)...)
		got, gotRoom, err := ParseRequests(nil, datagram)
		if err != nil || len(got) != count || gotRoom != room || len(datagram) > MaxDatagramBytes {
			t.Fatalf("%d requests with a room of %d took %d bytes, and came back as %d with %d: %v", count, room, len(datagram), len(got), gotRoom, err)
		}
	}
	// The largest ticket leaves a client less than FullRoom. The client must still ask.
	if got := RequestsThatFit(FullRoom, FullRoom); got != 1 {
		t.Errorf("%d requests fit where there is too little room for one; want 1", got)
	}
}

func TestDatagramsAllocateNothing(t *testing.T) {
	toStandby := plain
	toStandby.Mode, toStandby.Acknowledge = Standby, false
	requests, replies := []Request{request, plain, toStandby}, []Reply{issued, parked, forwarded}
	buffer, gotRequests, gotReplies := make([]byte, MaxDatagramBytes), make([]Request, 3), make([]Reply, 3)
	if n := testing.AllocsPerRun(100, func() {
		gotRequests, _, _ = ParseRequests(gotRequests[:0], EncodeRequests(buffer, DatagramBytes(3, UsualRoom), requests...))
		gotReplies, _ = ParseReplies(gotReplies[:0], encodeReplies(buffer, UsualRoom, replies...))
	}); n != 0 {
		t.Errorf("a round trip makes %v allocations", n)
	}
	if !slices.Equal(gotRequests, requests) || !reflect.DeepEqual(gotReplies, replies) {
		t.Errorf("a round trip gave %+v and %+v", gotRequests, gotReplies)
	}
}

func TestTheUsualSizesAreThoseOfOneRequestAndItsValues(t *testing.T) {
	asked, answered := DatagramBytes(1, UsualRoom), len(encodeReplies(nil, UsualRoom, issued))
	if asked != UsualDatagramBytes || answered != UsualReplyBytes {
		t.Errorf("the sizes are %d and %d; want %d and %d", asked, answered, UsualDatagramBytes, UsualReplyBytes)
	}
}

// FuzzDatagram mends the checksum, or nothing would get past it.
func FuzzDatagram(f *testing.F) {
	for _, seed := range vectors() {
		f.Add(seed[:len(seed)-checksumBytes])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		datagram := finish(slices.Clone(data[:min(len(data), MaxDatagramBytes-checksumBytes)]))
		if requests, room, err := ParseRequests(nil, datagram); err == nil {
			again, _, err := ParseRequests(nil, EncodeRequests(nil, 0, requests...))
			if err != nil || !slices.Equal(again, requests) || room < LeastRoom || DatagramBytes(len(requests), room) > len(datagram) {
				t.Errorf("%+v, with a room of %d, came back as %+v, %v", requests, room, again, err)
			}
		}
		if replies, err := ParseReplies(nil, datagram); err == nil {
			for i := range replies {
				replies[i].RoomNeeded = 0 // The encoder works it out afresh.
			}
			again, err := ParseReplies(nil, encodeReplies(nil, 2*MaxDatagramBytes, replies...))
			if err != nil || !reflect.DeepEqual(replies, again) {
				t.Errorf("%+v came back as %+v, %v", replies, again, err)
			}
		}
	})
}
