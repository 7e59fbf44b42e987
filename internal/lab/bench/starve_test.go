package bench

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

func TestOnlyAHealthyServersFailoverIsNeedlessHoweverOftenASickOneFailsOver(t *testing.T) {
	before, victims := cluster.Status{FailoverCount: 1}, map[string]bool{"sick": true}
	for want, servers := range [][]string{{"sick", "sick", "earlier"}, {"healthy", "earlier"}} {
		after := cluster.Status{FailoverCount: uint64(len(servers))}
		for _, server := range servers {
			after.Failovers = append(after.Failovers, cluster.Failover{Server: server})
		}
		if got := healthyFailovers(before, after, victims); got != want {
			t.Errorf("%d needless failovers among %v; want %d", got, servers, want)
		}
	}
}
