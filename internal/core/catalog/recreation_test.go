package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestADeletedTenantTakesASparePlaceIfItsOwnIsTaken(t *testing.T) {
	s := small(t)
	s.apply, s.kept = s.Apply, nil
	s.do(imported(span(departed, MaxOffsets-len(s.Offsets))...))
	s.do(remove(departed))
	last := s.BoundOfDeleted([]ids.TenantID{departed})
	s.do(imported(99))
	s.serveAgain(max(last, dawn+hour))
	s.Catalog = assert.Must(Load(s.Snapshot()))
	s.apply = s.Apply
	s.do(forced(advance(99, dawn+2*hour)))
	s.refuses(imported(98), "100000 different tenants at most")
}

func TestADeletedTenantCanBeCreatedAgainThoughEverySparePlaceIsTaken(t *testing.T) {
	if knownbug.Expect(t, `one that is created again is still advanced`) {
		return
	}
	s := small(t)
	s.apply, s.kept = s.Apply, nil
	for i := range MaxOffsetRecords - len(s.Offsets) {
		s.Offsets[departed+1+ids.TenantID(i)] = view.Offset{InUse: hour}
	}
	s.archive.Table = s.archive.With([]owners.Row{archivedRow(departed, hour)})
	s.do(create(0, departed))
}
