package pods

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// A switch chooses a path by each flow's ports. Here the paths of the flows that are in use lose a quarter of their packets.
func TestClientServerAndMemberLeaveTheirLossyFlows(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	server, member := r.ips[servers[0]], r.ips[members[0]]
	flows := map[string]string{ // Only a client's packets have the same IP at both ends.
		"client": fmt.Sprintf("ip saddr %v ip daddr %[1]v", server),
		"server": fmt.Sprintf("ip saddr %v ip daddr %v", server, member),
		"member": fmt.Sprintf("ip saddr %v ip daddr %v", member, server),
	}
	r.run("nft", "add table ip paths; add chain ip paths in { type filter hook input priority 0; }; add set ip paths used { type inet_service; flags dynamic; }")
	r.run("nft", fmt.Sprintf("add element ip paths used { %s }; add rule ip paths in %s udp dport %[1]s add @used { udp sport }", port, flows["client"]))
	r.servesAll()
	r.run("nft", "flush chain ip paths in")
	for name, flow := range flows {
		r.run("nft", fmt.Sprintf("add counter ip paths %s; add rule ip paths in %s udp dport %s udp sport != @used counter name %[1]s", name, flow, port))
		r.run("nft", fmt.Sprintf("add rule ip paths in %s udp dport %s udp sport @used numgen random mod 4 0 drop", flow, port))
	}
	defer r.load()()
	deadline := time.Now().Add(patience)
	for name := range flows {
		for strings.Contains(r.run("nft", "list counter ip paths "+name), "packets 0 ") {
			if time.Now().After(deadline) {
				t.Errorf("the %s keeps its lossy flow", name)
				break
			}
			time.Sleep(200 * time.Millisecond)
		}
	}
}
