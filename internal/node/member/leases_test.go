package member

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/lab/express"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/internal/net/udp"
)

// newTestMember returns a member of cluster 1 that is listening, but is not proven. It answers a renewal from another
// cluster, by the same path as any other.
func newTestMember(t *testing.T) *Node {
	peers := []ids.Address{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
	config := store.Config{Self: peers[0], Peers: peers, GrantLock: new(sync.Mutex), Rand: entropy.NewRand(), Log: quiet}
	n := &Node{member: assert.Must(store.New(config, clock.Now(), raftlog.Image{}))}
	n.member.Catalog().Apply(ids.Position{Term: 1, Revision: 2}, &catalog.Command{Time: stamp.Second, Restart: &catalog.Restart{Cluster: 1, Peers: peers}})
	n.member.TakeRenewals(clock.Now())
	n.Endpoint = assert.Must(transport.Listen(transport.Config{Listen: anyPort.Listen, Log: quiet, Receive: n.receiveAtMember}))
	n.Endpoint.Start()
	t.Cleanup(func() { n.Endpoint.Close() })
	return n
}

var foreignRenewal = &msg.Message{Cluster: 2, Renew: &msg.Renew{Incarnation: 1, Round: 1}}

func TestARenewalIsAnsweredWhileTheCoreIsBusy(t *testing.T) {
	n := newTestMember(t)
	n.Lock()
	defer n.Unlock()

	conn := assert.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer conn.Close()
	member := assert.Must(net.ResolveUDPAddr("udp4", n.Endpoint.Address()))
	assert.Must(conn.WriteTo(express.Append(nil, conn.LocalAddr().String(), foreignRenewal.Encode()), member))
	assert.NoError(conn.SetReadDeadline(time.Now().Add(testPatience)))
	datagram := make([]byte, udp.MaxPacketBytes)
	size, err := conn.Read(datagram)
	if err != nil {
		t.Fatal(err)
	}
	if payload, err := express.Open(datagram[:size]); err != nil || !msg.IsGrant(payload) {
		t.Errorf("the answer was %x: %v", datagram[:size], err)
	}
}

func TestAnsweringARenewalAllocatesNothing(t *testing.T) {
	n := newTestMember(t)
	arrival := &transport.Arrival{From: "127.0.0.1:9", Role: trust.Server, Datagram: true, Payload: foreignRenewal.Encode()}
	batch := n.Endpoint.NewBatch()
	defer batch.Finish()
	if allocations := testing.AllocsPerRun(200, func() { n.answerRenewal(1, batch, arrival) }); allocations > 0 {
		t.Errorf("%v allocations for each renewal", allocations)
	}
}

func TestOnlyAServersRenewalIsAnswered(t *testing.T) {
	n := newTestMember(t)
	batch := n.Endpoint.NewBatch()
	defer batch.Finish()
	for _, role := range []trust.Role{trust.Unauthenticated, trust.Store, trust.Server, trust.Client, trust.Operator} {
		answered := n.answerRenewal(1, batch, &transport.Arrival{From: "127.0.0.1:9", Role: role, Payload: foreignRenewal.Encode()})
		if answered != (role == trust.Server) {
			t.Errorf("a renewal from a %v was answered: %t", role, answered)
		}
	}
}
