package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// A member applies any other entry under its lock, and a slow one to a clone, which must come out the same.
func TestEveryEntryThatChangesManyTenantsIsSlowToApply(t *testing.T) {
	const groups, many = 2 * slowTenants, 4 * slowTenants
	s, random, slow := formed(t, "a"), rand.New(rand.NewPCG(1, 1)), 0
	s.kept = nil
	s.apply = func(at ids.Position, cmd *Command) Result {
		var clone *Catalog
		if s.IsSlowToApply(cmd) {
			clone, slow = s.Clone(), slow+1
			clone.Apply(at, cmd)
		}
		result := s.Apply(at, cmd)
		if clone != nil && !slices.Equal(clone.Snapshot(), s.Snapshot()) {
			t.Fatalf("entry %d does something else to a clone", at.Revision)
		}
		if d := result.Delta; clone == nil && d != nil && changedTenants(d) >= many/2 {
			t.Fatalf("entry %d changes %d tenants under the lock", at.Revision, changedTenants(d))
		}
		return result
	}
	s.do(Operation{Kind: Init, Initial: Initial{Groups: groups, Tenants: 1_000_000}})
	listed, above := create(0, randomTenants(random, many)...), create(1, randomTenants(random, many)...)
	s.sendPart(listed.Tenants, 0, many)
	s.succeeded(s.askListed(listed))
	above.To = s.now + hour
	s.do(above)
	s.do(Operation{Kind: Move, Tenants: above.Tenants, Target: 2})
	s.do(Operation{Kind: Merge, Groups: []ids.GroupID{2}, Target: 3})
	s.do(Operation{Kind: Delete, Tenants: above.Tenants})

	// A clone for each repeat of a confirmation would keep a member from ever catching up.
	s.ask(Operation{Kind: Merge, Groups: []ids.GroupID{4}, Target: 3})
	s.ask(create(5, above.Tenants...))
	s.ask(Operation{Kind: Delete, Tenants: above.Tenants})
	before := slow
	s.from("s1", Proposal{Fenced: 1})
	s.do(create(0, 1<<40))
	s.countFlatOut(1)
	if slow > before+1 {
		t.Errorf("%d entries were slow, and only one has carried many tenants", slow-before)
	}
}

func changedTenants(d *view.Delta) int {
	count := d.Table.Table().Len() + len(d.Offsets)
	for _, owned := range d.Owners {
		count += len(owned.Tenants)
	}
	return count
}

func BenchmarkLargestCreateAmongMillionsOfTenants(b *testing.B) {
	s, random := formed(b, "a", "b", "c"), rand.New(rand.NewPCG(1, 1))
	s.apply, s.kept = s.Apply, nil
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 2000, Tenants: 2000}})
	for range 20 {
		s.do(create(0, randomTenants(random, MaxCommandTenants)...))
	}
	base, cmd := s.Catalog, &Command{Time: s.now, Submit: &Submit{Operations: []Operation{create(0, randomTenants(random, MaxCommandTenants)...)}}}
	for b.Loop() {
		base.Clone().Apply(ids.Position{Term: s.term, Revision: base.Applied.Revision + 1}, cmd)
	}
}

func randomTenants(random *rand.Rand, count int) []ids.TenantID {
	tenants := make([]ids.TenantID, count)
	for i := range tenants {
		tenants[i] = ids.TenantID(random.Int64())
	}
	slices.Sort(tenants)
	return tenants
}
