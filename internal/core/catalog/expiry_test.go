package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
)

const stillCounts = "a deleted one counts until real time has passed"

func (s *fixture) createAhead(by stamp.Timestamp, tenants ...ids.TenantID) Operation {
	return Operation{Kind: Create, Tenants: tenants, To: s.now + by}
}

// fullOfOffsets returns a cluster with no room for another offset. Only tenant 100, which was an hour ahead, has been deleted.
func fullOfOffsets(t *testing.T, v version.Cluster) (_ *fixture, last stamp.Timestamp) {
	s := smallAt(t, v)
	s.apply, s.kept = s.Apply, nil
	s.do(s.createAhead(hour, span[ids.TenantID](100, MaxOffsets-len(s.Offsets))...))
	s.do(remove(100))
	return s, s.BoundOfDeleted([]ids.TenantID{100})
}

func TestADeletedTenantGivesUpItsOffsetOnceRealTimeHasPassedIt(t *testing.T) {
	s, last := fullOfOffsets(t, version.Newest)
	s.wait(last - s.now - stamp.Second)
	s.refuses(s.createAhead(hour, 99), stillCounts)
	s.Catalog = assert.Must(Load(s.Snapshot()))
	s.apply = s.Apply
	s.wait(stamp.Second)
	follower := NewView()
	follower.Follow(s.Whole())
	s.apply = func(at ids.Position, cmd *Command) Result {
		result := s.Apply(at, cmd)
		if result.Delta != nil {
			follower.Follow(result.Delta)
		}
		return result
	}
	s.do(s.createAhead(hour, 99))
	if _, kept := follower.Offsets[100]; kept || len(s.Offsets) != MaxOffsets {
		t.Errorf("there are %d offsets, and a server still has the deleted tenant's: %t", len(s.Offsets), kept)
	}
	s.refuses(s.createAhead(hour, 98), stillCounts)

	s.now -= hour // Not even a clock that is set back may send the tenant back.
	s.do(create(0, 100))
	if s.least(100) < last || s.BoundOfDeleted([]ids.TenantID{7777777}) < last {
		t.Errorf("tenant 100 starts again at %d; it may have had %d", s.least(100), last)
	}
}

// Entries that a restart has lost may have created the tenant again, and served it with its offset.
func TestARestartKeepsADeletedTenantsOffsetForAsLongAgain(t *testing.T) {
	s, _ := fullOfOffsets(t, version.Newest)
	s.wait(2 * hour)
	s.newEra()
	s.refuses(s.createAhead(hour, 99), stillCounts)
	s.wait(hour + 10*stamp.Second)
	s.do(s.createAhead(hour, 99))
}

func TestATenantThatWasCreatedAgainKeepsItsOffset(t *testing.T) {
	s, _ := fullOfOffsets(t, version.Newest)
	s.do(create(0, 100))
	s.wait(2 * hour)
	s.refuses(s.createAhead(hour, 99), stillCounts)
}

func TestNoOffsetExpiresBeforeTheUpgradeIsFinalized(t *testing.T) {
	s, _ := fullOfOffsets(t, version.ExpiringOffsets-1)
	s.wait(2 * hour)
	s.refuses(s.createAhead(hour, 99), stillCounts)
}
