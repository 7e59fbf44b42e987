package transport

import (
	"fmt"
	"net"
	"os/exec"
	"testing"

	"github.com/ledgerline/tso/internal/lab/faulty"
)

// A server goes on renewing with members that have lost power, and forwarding to servers that have. The kernel keeps
// those datagrams while it waits for ARP, and charges them to the socket by which the other renewals leave.
func TestDeadNeighboursCostALivePeerNoDatagram(t *testing.T) {
	dead := faulty.DeadNeighbours(t, 40)
	if dead == nil {
		return
	}
	listen := func() (*Endpoint, chan string) {
		received := make(chan string, 1)
		e, err := Listen(Config{Listen: faulty.BridgeHost + ":0", Receive: func(arrivals []Arrival) { received <- string(arrivals[0].Payload) }})
		must(t, err)
		t.Cleanup(func() { e.Close() })
		e.Start()
		return e, received
	}
	server, atServer := listen()
	member, atMember := listen()

	for round := range 300 {
		payload := fmt.Append(nil, round)
		batch := server.NewBatch()
		for _, to := range append(dead, member.Address()) {
			batch.Post(to, payload, true)
		}
		batch.Finish()
		next(t, atMember)
		member.post(server.Address(), payload)
		next(t, atServer)
	}
}

// A stateful firewall lets a reply through only if it comes from the address that was asked.
func TestDatagramsLeaveFromAnAdvertisedSecondaryAddress(t *testing.T) {
	if !faulty.OwnNetwork(t) {
		return
	}
	const secondary = "198.18.0.50"
	must(t, exec.Command("ip", "address", "add", secondary+"/24", "dev", "bridge0").Run())
	other, err := net.ListenPacket("udp", faulty.BridgeHost+":0")
	must(t, err)
	defer other.Close()
	for advertised, bound := range map[string]bool{secondary + ":7101": true, faulty.BridgeHost + ":7101": false, "198.18.0.99:7101": false} {
		e, err := Listen(Config{Listen: "0.0.0.0:7101", Advertise: advertised})
		must(t, err)
		e.post(other.LocalAddr().String(), nil)
		_, from, err := other.ReadFrom(make([]byte, 100))
		if must(t, err); (from.String() == secondary+":7101") != bound || (e.dialer.LocalAddr != nil) != bound {
			t.Errorf("advertising %s, it sent from %v, and dials from %v", advertised, from, e.dialer.LocalAddr)
		}
		must(t, e.Close())
	}
}
