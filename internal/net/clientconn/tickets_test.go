package clientconn

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A reply says only where its values begin. If a request's ID went out with another's count, its caller would use values that were never reserved.
func TestRequestsThatWaitedForATicketAreSentAsTheyWere(t *testing.T) {
	server, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	requests := []wire.Request{{ID: 1, Tenant: 7, Count: 1, Leased: true}, {ID: 2, Tenant: 7, Count: 100}, {ID: 3, Tenant: 8, Count: 5}}
	c := newCourier(t, nil)
	for _, request := range requests {
		c.hold(ids.Address(server.LocalAddr().String()), request)
	}
	c.release()

	_ = server.SetReadDeadline(time.Now().Add(10 * time.Second))
	for range requests {
		var got wire.Request
		datagram := make([]byte, wire.FullPadding)
		n, err := server.Read(datagram)
		if err == nil {
			err = got.Parse(datagram[:n])
		}
		if err != nil || !slices.Contains(requests, got) {
			t.Fatalf("the server got %+v, %v; want each of %+v", got, err, requests)
		}
	}
}
