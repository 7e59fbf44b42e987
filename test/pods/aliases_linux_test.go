package pods

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
)

// Each member's alias is another port of its host. Only a client's packets have the same IP at both ends.
func TestClientsUnderTLSAreServedThoughTheyReachTheMembersOnlyAtAliases(t *testing.T) {
	longTest(t)
	r := start(t, true)
	if r == nil {
		return
	}
	r.run("nft", "add table ip aliases; add chain ip aliases own { type filter hook output priority -300; }; add chain ip aliases other { type nat hook output priority -100; }")
	var aliases []string
	for _, pod := range members {
		aliases = append(aliases, pod+".tso.test:7002")
		r.run("nft", fmt.Sprintf("add rule ip aliases own ip saddr %v ip daddr %[1]v th dport %s th sport != %[2]s drop", r.ips[pod], port))
		r.run("nft", fmt.Sprintf("add rule ip aliases other ip daddr %v meta l4proto { tcp, udp } th dport 7002 dnat to %[1]v:%s", r.ips[pod], port))
	}
	var callers sync.WaitGroup
	for range 30 {
		client := assert.Must(tso.Dial(t.Context(), aliases, tso.WithCertificates("certs/operator-alice")))
		defer client.Close()
		callers.Go(func() {
			for began := time.Now(); time.Since(began) < 3*promise; time.Sleep(500 * time.Millisecond) {
				if _, err := client.Next(r.within(promise), 1); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
}
