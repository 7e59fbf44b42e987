package test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// Behind some NATs and load balancers, a machine cannot reach the address at which others reach it.
func TestMemberThatCannotReachItsOwnAddressAnswersItsCallers(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Lease: longLease, Network: true}, groups: 1, idle: true})
	member := r.Members()[0]
	defer r.Network().Cut([]string{cluster.Clients}, []string{member.Address})()
	defer r.Network().CutFromItself(member.Address)()
	behindProxy := member.Args[slices.Index(member.Args, "--listen")+1]
	for began := time.Now(); postOnce(deadline(t, time.Second), timestampsURL(behindProxy, 1)).status != http.StatusOK; {
		if time.Since(began) > promise {
			t.Fatal("the member has served no caller")
		}
	}
}

func TestProcessThatListensOnAHostNameNeedsNoAdvertise(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Lease: longLease}, groups: 1, idle: true})
	server := r.Servers()[0]
	server.Kill()
	name := strings.Replace(server.Address, "127.0.0.1", "localhost", 1)
	server.Args[slices.Index(server.Args, "--listen")+1] = name
	r.must(server.Start())
	r.must(server.WaitReady(deadline(t, promise)))
}
