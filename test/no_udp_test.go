package test

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

var noUDP = cluster.Condition{NoDatagrams: true}

// outlastLeases waits until nothing can be served on the strength of a datagram from before.
func outlastLeases() { time.Sleep(longLease + time.Second) }

func TestClusterServesAndFailsOverWithNoUDPAnywhere(t *testing.T) {
	longTest(t)
	for name, config := range map[string]cluster.Config{"plain": {Lease: longLease}, "secure": secure} {
		t.Run(name, func(t *testing.T) {
			config.Network = true
			r := start(t, shape{ahead: true, Config: config})
			r.pushAhead(1)
			everyone := r.Network().Others()

			r.Network().Impair(everyone, everyone, noUDP)
			outlastLeases()
			r.servesAll()

			primary := r.primary(1)
			primary.Kill()
			r.servesAll()
			r.restart(primary) // It has never had a datagram from anyone.
		})
	}
}

// Clients have to find out both at once: that silence means no UDP, and that it means no primary.
func TestPrimaryDiesJustAsUDPIsBlockedEverywhere(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Lease: longLease, Network: true}})
	r.pushAhead(1)
	primary, everyone := r.primary(1), r.Network().Others()

	r.Network().Impair(everyone, everyone, noUDP)
	primary.Kill()
	r.servesAll()
}

// The side whose datagrams are lost still hears the other side, so it cannot detect the loss unless it is told.
func TestClusterServesWithUDPBlockedOneWay(t *testing.T) {
	for name, ends := range map[string]func(members, servers []string) (from, to []string){
		"renewals": func(members, servers []string) (from, to []string) { return servers, members },
		"grants":   func(members, servers []string) (from, to []string) { return members, servers },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, shape{Config: cluster.Config{Lease: longLease, Network: true}})
			members := r.Store()
			from, to := ends(members, r.Network().Others(append(members, cluster.Clients)...))

			r.expectNoChange(func() {
				r.Network().Impair(from, to, noUDP)
				outlastLeases()
				r.servesAll()
			})
		})
	}
}
