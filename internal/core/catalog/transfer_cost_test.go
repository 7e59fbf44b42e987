package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

// BenchmarkQueue times the entries of 100 servers while so many handovers are under way, as when a zone returns.
func BenchmarkQueue(b *testing.B) {
	for _, handovers := range []int{400, 4000} {
		base := formed(b, slices.Repeat([]string{"a", "b", "c", "d"}, 25)...)
		base.apply = base.Apply
		base.do(Operation{Kind: Init, Initial: Initial{Groups: 20_000, Tenants: 20_000}})
		servers := base.ServersWhere(nil)
		base.ask(handover(servers[0].Address, span(ids.GroupID(1), handovers)...))
		next := func(c *Catalog, from int, p Proposal) {
			p.Server, p.Incarnation = servers[from].Address, servers[from].Incarnation
			c.Apply(ids.Position{Term: c.Applied.Term, Revision: c.Applied.Revision + 1}, &Command{Time: c.Time, Proposal: &p})
		}
		b.Run(fmt.Sprint(handovers, " handovers, a raise"), func(b *testing.B) {
			for c := base.Clone(); b.Loop(); {
				next(c, 1, Proposal{Raise: []Raise{{Group: 1}}})
			}
		})
		b.Run(fmt.Sprint(handovers, " handovers, 50 confirmations"), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c := base.Clone()
				b.StartTimer()
				for from := range 50 {
					next(c, 1+from, Proposal{Fenced: c.Changed.Revision})
				}
			}
		})
	}
}
