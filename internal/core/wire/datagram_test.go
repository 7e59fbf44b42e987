package wire

import (
	"encoding/hex"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
)

var (
	seen    = ids.Position{Term: 0x6b3b72a0000001, Revision: 812}
	request = Request{ID: 0x1122334455667788, Cluster: 0xc1, Tenant: 42, Count: 1, Group: 7, Seen: seen, Leased: true}
	issued  = Reply{
		ID: 0x1122334455667788, Cluster: 0xc1, Verdict: Issued, First: 471612979082428416,
		Incarnation: 0xabcdef, Clock: 5_000_000_000, Tolerance: 22500 * time.Microsecond,
	}
	redirect = Reply{
		ID: 0x1122334455667788, Cluster: 0xc1, Verdict: Redirected,
		Route: Route{Group: 7, Seen: seen, Members: []ids.Address{"10.0.0.1:7101", "10.0.0.2:7101"}},
	}
)

func TestDatagramsAreTheVectorsInTheSpecification(t *testing.T) {
	document, err := os.ReadFile("../../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	for name, datagram := range map[string][]byte{
		"request":  request.Datagram(nil, 0),
		"issued":   issued.Datagram(nil, UsualPadding),
		"redirect": redirect.Datagram(nil, UsualPadding),
	} {
		vector := regexp.MustCompile("(?s)```vector-" + name + "\n(.*?)```").FindSubmatch(document)
		if got := hex.EncodeToString(datagram); vector == nil || strings.Join(strings.Fields(string(vector[1])), "") != got {
			t.Errorf("vector-%s should be %s", name, got)
		}
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	datagram := issued.Datagram(nil, UsualPadding)
	for bit := range 8 * len(datagram) {
		datagram[bit/8] ^= 1 << (bit % 8)
		if _, err := new(Reply).Parse(datagram); err == nil {
			t.Fatalf("accepted a reply with bit %d flipped", bit)
		}
		datagram[bit/8] ^= 1 << (bit % 8)
	}
}

func TestANewerDatagramIsRefusedByName(t *testing.T) {
	newer := func(datagram []byte) []byte {
		datagram[1]++
		return finish(datagram[:len(datagram)-checksumBytes])
	}
	_, ofReply := new(Reply).Parse(newer(issued.Datagram(nil, UsualPadding)))
	for _, err := range []error{new(Request).Parse(newer(request.Datagram(nil, 0))), ofReply} {
		if err == nil || !strings.Contains(err.Error(), fmt.Sprint("version ", version+1)) {
			t.Errorf("got %v; want it to name the version", err)
		}
	}
}

func TestNoReplyIsLargerThanItsRequest(t *testing.T) {
	long := ids.Address(strings.Repeat("x", ids.MaxNameBytes))
	reply := issued
	reply.Route, reply.Parked = Route{Group: 7, Members: []ids.Address{long, long, long}}, time.Second
	for size := range FullPadding + 1 {
		limit := len(request.Datagram(nil, size))
		datagram := reply.Datagram(nil, limit)
		var got Reply
		cramped, err := got.Parse(datagram)
		if len(datagram) > limit || err != nil || got.First != reply.First || cramped != (size < FullPadding) {
			t.Fatalf("a request of %d bytes got %d, cramped %v: %+v, %v", limit, len(datagram), cramped, got, err)
		}
	}
}

func TestDatagramsAllocateNothing(t *testing.T) {
	buffer := make([]byte, FullPadding)
	var gotRequest Request
	var gotReply Reply
	if n := testing.AllocsPerRun(100, func() {
		_ = gotRequest.Parse(request.Datagram(buffer, UsualPadding))
		_, _ = gotReply.Parse(issued.Datagram(buffer, UsualPadding))
	}); n != 0 {
		t.Errorf("a round trip makes %v allocations", n)
	}
	if gotRequest != request || !reflect.DeepEqual(gotReply, issued) {
		t.Errorf("a round trip gave %+v and %+v", gotRequest, gotReply)
	}
}

// FuzzDatagram mends the checksum, or nothing would get past it.
func FuzzDatagram(f *testing.F) {
	for _, seed := range [][]byte{request.Datagram(nil, 0), issued.Datagram(nil, UsualPadding), redirect.Datagram(nil, UsualPadding)} {
		f.Add(seed[:len(seed)-checksumBytes])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		datagram := finish(data[:len(data):len(data)])
		var request, again Request
		if request.Parse(datagram) == nil && (again.Parse(request.Datagram(nil, 0)) != nil || again != request) {
			t.Errorf("%+v came back as %+v", request, again)
		}
		var reply, replyAgain Reply
		if _, err := reply.Parse(datagram); err == nil {
			if _, err := replyAgain.Parse(reply.Datagram(nil, len(datagram))); err != nil || !reflect.DeepEqual(reply, replyAgain) {
				t.Errorf("%+v came back as %+v, %v", reply, replyAgain, err)
			}
		}
	})
}
