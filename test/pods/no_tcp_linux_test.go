package pods

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// blockTCP drops the segments to the cluster's port that match a rule of nft.
func (r *rig) blockTCP(rule string) {
	r.run("nft", "add table inet late; add chain inet late out { type filter hook output priority 0; }; add rule inet late out tcp dport "+port+" "+rule+" drop")
}

// The cluster keeps its connections, but a new client gets none, and so no ticket.
func TestLateAGoClientNeedsNoTCPUnderTLS(t *testing.T) {
	longTest(t)
	if knownbug.Expect(t, `a client began without TCP: .* error tso: `) {
		return
	}
	if r := start(t, true); r != nil {
		r.blockTCP("tcp flags syn")
		client := assert.Must(tso.Dial(t.Context(), addresses(members), tso.WithCertificates("certs/operator-alice")))
		defer client.Close()
		r.owes(client, "a client began without TCP")
	}
}

// Datagrams pass everywhere. The servers go on serving, but the store can commit nothing, so it can name no successor.
func TestLateAPrimaryDiesWhileTCPIsBlocked(t *testing.T) {
	longTest(t)
	if knownbug.Expect(t, `the primary died: .* error tso: `) {
		return
	}
	if r := start(t, false); r != nil {
		var status struct{ Groups []struct{ Primary string } }
		r.operate("group", "pin", "1")
		assert.NoError(json.Unmarshal([]byte(r.operate("status", "--json")), &status))
		primary, _, _ := strings.Cut(status.Groups[0].Primary, ".")
		r.blockTCP("")
		r.pods[primary].Kill()
		r.owes(r.client, "the primary died")
	}
}
