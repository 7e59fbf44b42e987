package members

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// Behind some NATs and load balancers, a machine cannot reach the address at which others reach it.
func TestMemberThatCannotReachItsOwnAddressAnswersItsCallers(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true}, Groups: 1, Idle: true})
	member := r.Members()[0]
	defer r.Network().Cut([]string{cluster.Clients}, []string{member.Address})()
	defer r.Network().CutFromItself(member.Address)()
	behindProxy := member.Args[slices.Index(member.Args, "--listen")+1]
	for began := time.Now(); rig.PostOnce(rig.Deadline(t, time.Second), rig.TimestampsURL(behindProxy, 1)).Status != http.StatusOK; {
		if time.Since(began) > rig.Promise {
			t.Fatal("the member has served no caller")
		}
	}
}

func TestProcessThatListensOnAHostNameNeedsNoAdvertise(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Groups: 1, Idle: true})
	server := r.Servers()[0]
	server.Kill()
	name := strings.Replace(server.Address, "127.0.0.1", "localhost", 1)
	server.Args[slices.Index(server.Args, "--listen")+1] = name
	r.Must(server.Start())
	r.Must(server.WaitReady(rig.Deadline(t, rig.Promise)))
}
