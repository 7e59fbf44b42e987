package rig

import (
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// In most of these tests a primary is cut off from the store, so nobody can tell it that it has a
// successor. That successor starts above the primary's ceiling, so whatever the primary issues
// afterwards goes backward. There is no load: a probe asks at just the moment that would show it.

// StartOneGroup returns a cluster with one group, whose members are all its servers, the primary first.
func StartOneGroup(t *testing.T, servers int, lease time.Duration) (*FaultyRig, []*cluster.Process) {
	t.Helper()
	r := StartFaulty(t, Shape{Config: cluster.Config{Servers: servers, Lease: lease, Network: true}, Groups: 1, Tenants: 1, Idle: true})
	var members []*cluster.Process
	for _, address := range r.StatusNow().Group(1).Members {
		members = append(members, r.Process(address))
	}
	return r, members
}

func (r *FaultyRig) CutFromStore(servers ...*cluster.Process) (heal func()) {
	var addresses []string
	for _, p := range servers {
		addresses = append(addresses, p.Address)
	}
	return r.Network().Cut(addresses, r.Store())
}

func (r *FaultyRig) AwaitSuccessor(standby *cluster.Process) (firstTimestamp uint64) {
	r.T.Helper()
	return r.askUntilServed("the successor", ByDatagram(standby, Direct))
}

// AskAll uses all the probes at once, and demands that none gets a timestamp below floor.
func (r *FaultyRig) AskAll(probes map[string]Probe, floor uint64) (wait func()) {
	var asking sync.WaitGroup
	for name, through := range probes {
		asking.Go(func() {
			if got := r.ask(through); got != 0 && got <= floor {
				r.T.Errorf("%s got %d after the successor had answered; want nothing up to %d", name, got, floor)
			}
		})
	}
	r.T.Cleanup(asking.Wait)
	return asking.Wait
}

// WarmUp demands that each probe works while nothing is wrong, or its silence later would prove nothing.
func (r *FaultyRig) WarmUp(probes map[string]Probe) map[string]Probe {
	r.T.Helper()
	for name, through := range probes {
		r.askUntilServed(name, through)
	}
	return probes
}
