package members

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// Under TLS a starting member must hear a majority's revoked keys, and here one of that majority is behind the cut.
func TestMembersRestartBesideACutLinkThoughAnotherIsDown(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true, Secure: true}, Groups: 1, Idle: true})
	a, b, down := r.Members()[0], r.Members()[1], r.Members()[3]
	down.Kill()
	defer r.Network().Cut([]string{a.Address}, []string{b.Address})()
	last := r.Get(1)
	for _, restarted := range [][]*cluster.Process{{a}, {a, b}} {
		rig.KillAll(restarted)
		for _, p := range restarted {
			r.Must(p.Start())
		}
		last = r.GetsAbove(last)
	}
}
