package failover

import (
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

var noUDP = cluster.Condition{NoDatagrams: true}

// outlastLeases waits until nothing can be served on the strength of a datagram from before.
func outlastLeases() { time.Sleep(rig.LongLease + time.Second) }

func TestClusterServesAndFailsOverWithNoUDPAnywhere(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	for name, config := range map[string]cluster.Config{"plain": {Lease: rig.LongLease}, "secure": rig.Secure} {
		t.Run(name, func(t *testing.T) {
			config.Network = true
			r := rig.Start(t, rig.Shape{Ahead: true, Config: config})
			r.PushGroupAhead(1)
			everyone := r.Network().Others()

			r.Network().Impair(everyone, everyone, noUDP)
			outlastLeases()
			r.ServesAll()

			primary := r.Primary(1)
			primary.Kill()
			r.ServesAll()
			r.Restart(primary) // It has never had a datagram from anyone.
		})
	}
}

// Clients have to find out both at once: that silence means no UDP, and that it means no primary.
func TestPrimaryDiesJustAsUDPIsBlockedEverywhere(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true}})
	r.PushGroupAhead(1)
	primary, everyone := r.Primary(1), r.Network().Others()

	r.Network().Impair(everyone, everyone, noUDP)
	primary.Kill()
	r.ServesAll()
}

// On this network a stream takes longer to open than the client's search takes to reach every server.
func TestClientOpensOneStreamThoughItOpensSlowly(t *testing.T) {
	const clients = 8
	r := rig.Start(t, rig.Shape{Idle: true, Config: cluster.Config{Lease: rig.LongLease, Network: true}})
	connections := func() float64 { return rig.Scrape(t, r.Servers()...)[`tso_connections{of="client"}`] }
	var fleet []*tso.Client
	for range clients {
		client := r.Dial()
		assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
		fleet = append(fleet, client)
	}
	before := connections()

	heal := r.Network().Impair(r.Network().Others(cluster.Clients), []string{cluster.Clients}, cluster.Condition{NoDatagrams: true, Delay: 250 * time.Millisecond})
	var calls sync.WaitGroup
	for _, client := range fleet {
		calls.Go(func() {
			if _, err := client.Next(rig.Deadline(t, rig.Promise), 1); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	heal()
	if opened := connections() - before; opened < clients || opened >= 2*clients {
		t.Errorf("%d clients opened %v streams to the servers; want one each", clients, opened)
	}
}

// The side whose datagrams are lost still hears the other side, so it cannot detect the loss unless it is told.
func TestClusterServesWithUDPBlockedOneWay(t *testing.T) {
	t.Parallel()
	for name, ends := range map[string]func(members, servers []string) (from, to []string){
		"renewals": func(members, servers []string) (from, to []string) { return servers, members },
		"grants":   func(members, servers []string) (from, to []string) { return members, servers },
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true}})
			members := r.Store()
			from, to := ends(members, r.Network().Others(append(members, cluster.Clients)...))

			r.ExpectNoChange(func() {
				r.Network().Impair(from, to, noUDP)
				outlastLeases()
				r.ServesAll()
			})
		})
	}
}
