package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A few servers answer datagrams, so the client does not take UDP for blocked. Each of the others wants a token, and
// each step of the search finds another that could be the relay.
func TestClientWithManyTenantsIsServedThoughFewOfSixtyServersGetItsDatagrams(t *testing.T) {
	t.Parallel()
	const tenants = 300
	for _, reached := range []int{4, 12} {
		t.Run(fmt.Sprint(reached), func(t *testing.T) {
			s := scene.NewStory(t, func(s *sim.Setup) { s.Servers, s.Groups, s.Tenants, s.Lease = 60, 300, tenants, 250*sim.Milli })
			client := s.NewClient()
			askAll := func() (served func() bool) {
				var calls []*sim.Call
				for tenant := range ids.TenantID(tenants) {
					calls = append(calls, client.Call(tenant+1, 1, sim.NoTimeout))
				}
				return func() bool {
					return !slices.ContainsFunc(calls, func(c *sim.Call) bool { return c.Outcome != history.Issued })
				}
			}
			s.Until("the client knows every route", askAll())
			s.Disturb([]*sim.Machine{client}, s.Servers[reached:], sim.Noise{Loss: 1, Only: sim.ClientDatagrams})
			s.Blackout()
			served := askAll()
			s.Run(3 * time.Second)
			s.PowerOn(s.Members...)
			s.Expect(s.Await(4*time.Second, served), "some tenants were not served in 4 s, which leaves too little of the 10 s for a slow restart")
		})
	}
}
