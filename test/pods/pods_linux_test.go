package pods

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/assert"
)

func longTest(t *testing.T) {
	if testing.Short() {
		t.Skip("a long test; ./test.sh --long runs it")
	}
}

func TestAHealthyClusterAndItsClientSendNoDNSQueries(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	defer r.load()()
	// A slow start, or a stall of this machine, rightly causes some lookups. So any one quiet spell will do.
	const quiet = 6 * time.Second
	for ctx := r.within(patience); ctx.Err() == nil; {
		before := r.queries.Load()
		for end := time.Now().Add(quiet); r.queries.Load() == before; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				return
			}
		}
	}
	t.Errorf("%d queries were sent, with no pause of %v", r.queries.Load(), quiet)
}

// No server's lease can last unless the server finds the first three members at IPs that DNS does not have.
func rollStore(r *rig) {
	if r == nil {
		return
	}
	defer r.load()()
	for _, pod := range members[:3] {
		r.replacePod(pod)
		r.awaitReady(pod)
	}
	r.replacePod(members[3]) // It can find no other member yet.
	time.Sleep(3 * time.Second)
	r.servesAll()
	r.expireDNS()
	r.awaitReady(members...)
	if events := r.operate("events", "--kind", "failover"); strings.Contains(events, "failover ") {
		r.Errorf("the restarts caused failovers:\n%s", events)
	}
}

func TestRollingRestartOfTheStoreWithNewIPsCausesNoFailover(t *testing.T) {
	rollStore(start(t, true))
}

func TestRollingRestartOfTheStoreWithNewIPsCausesNoFailoverWithoutTLS(t *testing.T) {
	longTest(t)
	rollStore(start(t, false))
}

// The cluster works, but DNS leads the client to only one member to vouch for its ticket.
func TestLateAClientIsServedThoughDNSLacksMostMembersNewIPs(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	for _, pod := range members[:3] {
		r.replacePod(pod)
		r.awaitReady(pod)
	}
	time.Sleep(ticket.CheckLife)
	r.servesAll()
	r.expireDNS()
	r.Log("once DNS had caught up, the longest wait was", r.servesAll())
}

// The client has no datagrams, and so notices the moves only as its streams fail.
func TestClientOfStreamsIsServedThoughDNSLacksMostMembersNewIPs(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	client := assert.Must(tso.Dial(t.Context(), addresses(members), tso.WithCertificates("certs/operator-alice"), tso.WithStreamsOnly()))
	defer client.Close()
	r.owes(client, "its start")
	for _, pod := range members[:3] {
		r.replacePod(pod)
		r.awaitReady(pod)
	}
	time.Sleep(ticket.CheckLife)
	r.owes(client, "three members moved")
}

// Each of the two answers at the other's old address, so nobody is silent to the client.
func TestServersThatSwapIPsAreFound(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	a, b := servers[0], servers[1]
	r.stopPod(a)
	r.stopPod(b)
	r.ips[a], r.ips[b] = r.ips[b], r.ips[a]
	r.expireDNS()
	r.startPod(a)
	r.startPod(b)
	r.awaitReady(a, b)
	r.operate("group", "handover", "1", "2", "3", "--to", address(a))
	before := r.lookups.Load()
	for ctx := r.within(promise); r.lookups.Load() == before && !t.Failed(); r.servesAll() {
		if ctx.Err() != nil {
			t.Fatal("the client goes on asking the wrong server first")
		}
	}
}
