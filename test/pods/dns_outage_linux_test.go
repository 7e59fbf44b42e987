// test/pods/late_linux_test.go
package pods

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/faulty"
)

// owes fails the test unless a client is served within the promise, counted from now.
func (r *rig) owes(client *tso.Client, after string) {
	r.Helper()
	began := time.Now()
	_, err := client.Next(r.within(2*promise), 1)
	if r.Logf("after %s: %v, error %v", after, time.Since(began).Round(time.Millisecond), err); err != nil || time.Since(began) > promise {
		r.Fail()
	}
}

// blockClientsUDP drops the datagrams of every socket but the cluster's own and DNS's.
func (r *rig) blockClientsUDP() {
	r.run("nft", "add table inet late; add chain inet late out { type filter hook output priority 0; }; add rule inet late out udp dport "+port+" udp sport != "+port+" drop")
}

// silenceFirstNameServer lists a name server that never answers before the one that does. Each lookup then takes 5 s.
func (r *rig) silenceFirstNameServer() {
	dead := r.newIP().String()
	socket := assert.Must(net.ListenPacket("udp", dead+":53"))
	r.Cleanup(func() { socket.Close() })
	assert.NoError(os.WriteFile("resolv.conf", []byte("nameserver "+dead+"\nnameserver "+faulty.BridgeHost+"\n"), 0o644))
	time.Sleep(6 * time.Second) // Until every process has read the file again.
}

// The client has used every server, so it knows all their IPs. Only the name server fails, and later the client's ticket is due.
func TestLateAClientOutlivesItsTicketWhileDNSIsDown(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	for _, pod := range members { // The default life is two hours.
		r.stopPod(pod)
		r.pods[pod].Args = append(r.pods[pod].Args, "--ticket-life", "4s")
		assert.NoError(r.pods[pod].Start())
		r.awaitReady(pod)
	}
	client := assert.Must(tso.Dial(t.Context(), addresses(members), tso.WithCertificates("certs/operator-alice")))
	defer client.Close()
	for tenant := range tso.TenantID(3) {
		assert.Must(client.Next(r.within(promise), tenant+1))
	}
	time.Sleep(5 * time.Second)
	r.owes(client, "its ticket expired, with DNS up")
	r.cached.Store(&map[string]netip.Addr{})
	time.Sleep(5 * time.Second)
	r.owes(client, "its ticket expired, with DNS down")
}

// The client knows every server's IP, and TCP to those works.
func TestLateAClientTurnsToStreamsWhileDNSIsDown(t *testing.T) {
	longTest(t)
	r := start(t, false)
	if r == nil {
		return
	}
	r.cached.Store(&map[string]netip.Addr{})
	r.owes(r.client, "DNS went down")
	r.blockClientsUDP()
	r.owes(r.client, "UDP was blocked too")
}

// The client has used only its tenant's primary, which dies while the name server is down.
func TestLateAClientOutlivesItsPrimaryWhileDNSIsDown(t *testing.T) {
	longTest(t)
	r := start(t, false)
	if r == nil {
		return
	}
	client := assert.Must(tso.Dial(t.Context(), addresses(members)))
	defer client.Close()
	r.operate("group", "pin", "1")
	r.operate("group", "handover", "1", "--to", address(servers[0]))
	r.owes(client, "its start")
	time.Sleep(time.Second)
	r.cached.Store(&map[string]netip.Addr{})
	r.pods[servers[0]].Kill()
	r.owes(client, "its primary died, with DNS down")
}

// One of two name servers is silent, as when a zone is lost. Every lookup succeeds, and the whole cluster is up.
func TestLateANewClientIsServedThoughOneNameServerIsSilent(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	r.silenceFirstNameServer()
	for what, options := range map[string][]tso.Option{"a new client began": nil, "a new client of streams began": {tso.WithStreamsOnly()}} {
		client := assert.Must(tso.Dial(t.Context(), addresses(members), append(options, tso.WithCertificates("certs/operator-alice"))...))
		r.owes(client, what)
		client.Close()
	}
}

func TestCommandsWorkThoughOneNameServerIsSilent(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	r.silenceFirstNameServer()
	r.operate("status")
	r.operate("tenant", "create", "1000")
}

// The group's servers are replaced by one that the client has never looked up. The cluster's processes know its IP.
func TestLateAClientReachesANewServerWhileDNSIsDown(t *testing.T) {
	longTest(t)
	r := start(t, false)
	if r == nil {
		return
	}
	const newcomer = "server-3"
	r.operate("balancer", "pause")
	r.ips[newcomer] = r.newIP()
	r.expireDNS()
	r.startPod(newcomer)
	r.awaitReady(newcomer)
	r.cached.Store(&map[string]netip.Addr{})
	for _, pod := range servers {
		r.stopPod(pod)
	}
	r.owes(r.client, "the old servers left, with DNS down")
	r.expireDNS()
	r.owes(r.client, "DNS returned")
}
