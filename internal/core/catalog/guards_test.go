package catalog

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
)

// Each command passes the leader's review. Then comes a change that has no ID, and so supersedes nothing, like the balancer's or
// a tenant's arrival from another cell.
func TestGuardsAreRulesOfTheLog(t *testing.T) {
	tenants := func(all ...ids.TenantID) []ids.TenantID { return all }
	for words, race := range map[string]struct {
		command Operation
		between []Operation
	}{
		"its timestamps have not passed": {createAbove(0, dawn+hour, 50), []Operation{create(0, 50)}},
		"was deleted":                    {Operation{Kind: Create, Tenants: tenants(50), MustChange: true}, []Operation{create(0, 50), {Kind: Delete, Tenants: tenants(50)}}},
		"not in group 2":                 {Operation{Kind: Split, Groups: []ids.GroupID{2}, Tenants: tenants(2)}, []Operation{{Kind: Split, Groups: []ids.GroupID{2}, Tenants: tenants(2, 6)}}},
	} {
		for _, v := range []version.Cluster{version.GuardsInLog - 1, version.GuardsInLog} {
			s := smallAt(t, v)
			race.command.ID, race.command.Basis = 77, new(s.Applied)
			op, early := s.Review(race.command, s.Time)
			if early != nil {
				t.Fatalf("the review ended %s in %+v", show(op), early)
			}
			for _, other := range race.between {
				s.ask(other)
				s.settle()
			}
			request := s.ask(op)
			s.allSave()
			s.settle()
			err := s.outcome(request).Err
			if refused := err != nil && strings.Contains(err.Error(), words); refused != (v >= version.GuardsInLog) {
				t.Errorf("at version %d, %s ended in %v", v, show(op), err)
			}
		}
	}
}
