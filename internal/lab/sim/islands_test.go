package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Eight servers reach the store but not one another. Each has a client that reaches only it and the store, and all the
// clients keep asking for the same three tenants. So each group must visit every island within 10 s.
func TestClientsOnManyIslandsAreAllServedInTime(t *testing.T) {
	knownbug.OnlyOnRequest(t) // Which claim wins depends on the seed.
	s := newOrderScenario(t, withLease(adaptive), func(s *Setup) { s.Servers = 8 })
	each(s.Clients, (*Machine).Kill)
	var islands [][]*Machine
	for _, server := range s.Servers {
		client := s.NewClient()
		s.get(client, 2)
		islands = append(islands, []*Machine{client, server})
	}
	for i, island := range islands {
		s.Cut(island, slices.Concat(islands[:i]...))
	}
	calls := make([]*Call, 3*len(islands))
	for range 3000 {
		for i, call := range calls {
			if call == nil || call.Ended {
				s.expect(call == nil || call.Outcome == history.Issued, "not served: %v", call)
				calls[i] = islands[i/3][0].Call(ids.TenantID(1+i%3), 1, recoveryLimit)
			}
		}
		s.Run(10 * time.Millisecond)
	}
}
