package pods

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// blockTCP drops the segments to the cluster's port that match a rule of nft.
func (r *rig) blockTCP(rule string) {
	r.run("nft", "add table inet late; add chain inet late out { type filter hook output priority 0; }; add rule inet late out tcp dport "+port+" "+rule+" drop")
}

// The cluster keeps its connections, but a new client gets none, and needs one for its ticket.
func TestLateAGoClientNeedsNoTCPUnderTLS(t *testing.T) {
	longTest(t)
	if r := start(t, true); r != nil {
		r.blockTCP("tcp flags syn")
		client := assert.Must(tso.Dial(t.Context(), addresses(members), tso.WithCertificates("certs/operator-alice")))
		defer client.Close()
		r.owes(client, "a client began without TCP")
	}
}

// Datagrams pass everywhere. The servers go on serving, but without links the store could name no successor.
func TestLateAPrimaryDiesWhileTCPIsBlocked(t *testing.T) {
	longTest(t)
	killPrimaryWithoutTCP(t, "")
}

// Connections are made, so no tunnel is.
func TestLateAPrimaryDiesWhileTCPConnectsAndCarriesNothing(t *testing.T) {
	longTest(t)
	killPrimaryWithoutTCP(t, "tcp flags & syn == 0")
}

func killPrimaryWithoutTCP(t *testing.T, rule string) {
	if r := start(t, false); r != nil {
		var status struct{ Groups []struct{ Primary string } }
		r.operate("group", "pin", "1")
		assert.NoError(json.Unmarshal([]byte(r.operate("status", "--json")), &status))
		primary, _, _ := strings.Cut(status.Groups[0].Primary, ".")
		r.blockTCP(rule)
		r.pods[primary].Kill()
		r.owes(r.client, "the primary died")
	}
}

// The member forwards the call, on a stream.
func TestLateAMemberServesHTTPThoughTCPToTheServersIsBlocked(t *testing.T) {
	longTest(t)
	r := start(t, false)
	if r == nil {
		return
	}
	r.blockTCP("ip daddr { " + r.ipsOf(servers) + " }")
	caller := http.Client{Timeout: time.Second}
	for began := time.Now(); time.Since(began) < promise; time.Sleep(100 * time.Millisecond) {
		response, err := caller.Post("http://"+address(members[0])+"/v1/tenants/1/timestamps", "", nil)
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			t.Log("served after", time.Since(began))
			return
		}
	}
	t.Errorf("the caller was not served in %v", promise)
}

// The list of revoked keys comes through tunnels, so the servers have no cause to stop.
func TestLateARevocationWithoutTCPStopsOnlyTheThief(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	r.run(r.binary, "cert", "--client", "thief")
	thief := assert.Must(tso.Dial(t.Context(), addresses(members), tso.WithCertificates("certs/client-thief")))
	defer thief.Close()
	r.owes(thief, "the thief began")
	r.blockTCP("ip saddr { " + r.ipsOf(servers) + " }")
	r.blockTCP("ip daddr { " + r.ipsOf(servers) + " }")
	defer r.load()()
	r.operate("cert", "revoke", "thief")
	time.Sleep(promise)
	if value, err := thief.Next(r.within(promise), 1); err == nil {
		t.Errorf("%v after its revocation, the thief got %d", promise, value)
	}
}

// Connections are made, so no tunnel is, and no handshake ends.
func TestLateServersRestartWhileTCPConnectsAndCarriesNothing(t *testing.T) {
	longTest(t)
	if knownbug.Expect(t, `the servers restarted: .* error tso: `) {
		return
	}
	if r := start(t, true); r != nil {
		r.blockTCP("ip saddr { " + r.ipsOf(servers) + " } tcp flags & syn == 0")
		r.blockTCP("ip daddr { " + r.ipsOf(servers) + " } tcp flags & syn == 0")
		for _, pod := range servers {
			r.pods[pod].Kill()
		}
		for _, pod := range servers {
			r.startPod(pod)
		}
		r.owes(r.client, "the servers restarted")
	}
}

func TestLateARevocationStopsNobodyWhileTCPConnectsAndCarriesNothing(t *testing.T) {
	longTest(t)
	if r := start(t, true); r != nil {
		r.run(r.binary, "cert", "--client", "thief")
		r.blockTCP("ip saddr { " + r.ipsOf(servers) + " } tcp flags & syn == 0")
		r.blockTCP("ip daddr { " + r.ipsOf(servers) + " } tcp flags & syn == 0")
		r.operate("cert", "revoke", "thief")
		time.Sleep(promise)
		r.owes(r.client, "a key was revoked")
	}
}

func (r *rig) ipsOf(pods []string) string {
	var ips []string
	for _, pod := range pods {
		ips = append(ips, r.ips[pod].String())
	}
	return strings.Join(ips, ", ")
}

// Every link needs a handshake, and every process a key for its datagrams. The firewall refuses TCP, and is later mended.
func TestLateAClusterStartsWithoutTCPAndReturnsToIt(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	r.run("nft", "add table inet late; add chain inet late in { type filter hook input priority 0; }; add rule inet late in tcp dport "+port+" reject with tcp reset")
	all := slices.Concat(members, servers)
	for _, pod := range all {
		r.pods[pod].Kill()
	}
	for _, pod := range all {
		r.startPod(pod)
	}
	r.owes(r.client, "every process restarted without TCP")
	defer r.load()()
	r.run("nft", "delete table inet late")
	for mended := time.Now(); r.run("ss", "--udp", "--no-header", "dport", "=", ":"+port) != ""; time.Sleep(100 * time.Millisecond) {
		if time.Since(mended) > patience {
			t.Fatalf("%v after TCP returned, a tunnel is still open", patience)
		}
	}
}
