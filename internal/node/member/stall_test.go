package member

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/express"
	"github.com/ledgerline/tso/internal/net/udp"
	"github.com/ledgerline/tso/internal/node"
	"github.com/ledgerline/tso/internal/node/serve"
)

// While every member's core is stalled, as in a long step, the grant paths keep the primary's lease alive. The primary is
// cut off just as the stall ends. The members must wait out the grants that they made during the stall.
//
// The whole cluster runs in this process, because only the core's lock can stall a core and spare its grant path.
func TestLeaseIsWaitedOutWhenAPrimaryIsCutOffAsEveryMembersCoreEndsAStall(t *testing.T) {
	members, servers := startCluster(t)
	primary, successor := servers[0], servers[1]
	waitUntil(t, "a primary serves", func() bool {
		primary, successor = successor, primary
		return askDirectly(primary) != 0
	})

	for _, n := range members {
		n.Lock()
	}
	time.Sleep(lease.Max / 3)
	askDirectly(primary) // A request renews the lease, so the cut leaves the primary all of it.
	primary.Lock()       // From here on the primary sends and receives nothing.
	defer primary.Unlock()
	for _, n := range members {
		n.Unlock()
	}

	waitUntil(t, "the successor serves", func() bool { return askDirectly(successor) != 0 })
	if primary.Core.(*server.Server).Ready(clock.Now()) == nil {
		t.Error("the successor has served, and the old primary still holds its lease")
	}
}

// The test above fails only if the successor serves within the last tenth of the old primary's lease, which a busy machine
// can hide. This one reads the grant path's clock from the store's time, which every answer to a renewal carries.
func TestGrantPathReadsTheClockWhileTheCoreIsStalled(t *testing.T) {
	const pause = 100 * time.Millisecond
	members, _ := startCluster(t)
	n := members[0]
	conn := assert.Must(net.Dial("udp4", n.Endpoint.Address()))
	defer conn.Close()
	assert.NoError(conn.SetReadDeadline(time.Now().Add(testPatience)))
	renewal, datagram := &msg.Message{Renew: &msg.Renew{Incarnation: 1}}, make([]byte, udp.MaxPacketBytes)
	storeTime := func() stamp.Timestamp {
		renewal.Renew.Round++
		assert.Must(conn.Write(express.Append(nil, conn.LocalAddr().String(), renewal.Encode())))
		payload, err := express.Open(datagram[:assert.Must(conn.Read(datagram))])
		assert.NoError(err)
		var grant msg.Grant
		assert.Must(grant.Decode(payload))
		return grant.Time
	}

	var before, after stamp.Timestamp
	waitUntil(t, "two answers carry the store's time", func() bool {
		n.Lock()
		defer n.Unlock()
		before = storeTime()
		time.Sleep(pause)
		after = storeTime()
		return before != 0 && after != 0
	})
	if passed := after.Time().Sub(before.Time()); passed < pause-time.Millisecond {
		t.Errorf("over a stall of at least %v, the grant path's clock moved by %v", pause, passed)
	}
}

// askDirectly asks a server for tenant 1's next timestamp, and returns zero unless the server issues one itself.
func askDirectly(n *serve.Node) stamp.Timestamp {
	replies := make(chan wire.Reply, 1)
	n.Ask(wire.Request{ID: 1, Tenant: 1, Count: 1, Mode: wire.Direct}, func(reply wire.Reply) { replies <- reply })
	return (<-replies).First
}

// startCluster runs four members and two servers, with one group and one tenant under the longest lease, until the test ends.
func startCluster(t *testing.T) (members []*Node, servers []*serve.Node) {
	addresses := freeAddresses(6)
	peers := addresses[:4]
	startedMember, startedServer := make(chan *Node), make(chan *serve.Node)
	run := func(address ids.Address, process func(context.Context, node.Network) error) {
		ctx, stop := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { assert.NoError(process(ctx, node.Network{Listen: string(address)})) })
		t.Cleanup(func() { stop(); running.Wait() })
	}
	for _, address := range peers {
		dir := t.TempDir()
		run(address, func(ctx context.Context, network node.Network) error {
			return Run(ctx, network, dir, store.Config{Peers: peers, Lease: lease.Max, Log: quiet}, func(n api.Oracle) { startedMember <- n.(*Node) })
		})
		members = append(members, <-startedMember)
	}
	for _, address := range addresses[4:] {
		run(address, func(ctx context.Context, network node.Network) error {
			return serve.Run(ctx, network, server.Config{Store: peers, Log: quiet}, nil, func(n api.Oracle) { startedServer <- n.(*serve.Node) })
		})
		servers = append(servers, <-startedServer)
	}
	waitUntil(t, "the servers are ready", func() bool { return servers[0].Ready() == nil && servers[1].Ready() == nil })
	turn := 0
	waitUntil(t, "init succeeds", func() bool {
		turn++
		_, err := members[turn%len(members)].Submit(t.Context(), catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: 1, Tenants: 1}})
		return err == nil
	})
	return members, servers
}

// freeAddresses draws ports below those that the kernel gives to outgoing connections, which could take one before it is bound.
func freeAddresses(n int) (addresses []ids.Address) {
	for len(addresses) < n {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", 2000+rand.IntN(4000))); err == nil {
			defer listener.Close()
			addresses = append(addresses, ids.Address(listener.Addr().String()))
		}
	}
	return addresses
}

func waitUntil(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for end := time.Now().Add(testPatience); !happened(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}
