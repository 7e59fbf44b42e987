package catalog

import (
	"maps"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/owners"
)

func imported(tenants ...ids.TenantID) Operation {
	return Operation{Kind: Create, Tenants: tenants, To: dawn + hour}
}

// fillArchive gives the archive tenants with scattered IDs, and offsets of up to a limit.
func (s *fixture) fillArchive(tenants int, limit stamp.Timestamp) {
	rows := make([]owners.Row, tenants)
	for i := range rows {
		scattered := uint64(i+1) * 0x9e3779b97f4a7c15
		rows[i] = archivedRow(ids.TenantID(scattered), max(stamp.Timestamp(scattered*scattered)%limit, stamp.Millisecond))
	}
	s.archive.Table = s.archive.With(rows)
	s.HighestArchived = s.archive.highest()
}

func TestADeletedTenantFreesItsPlaceAndKeepsItsOffset(t *testing.T) {
	s := smallAt(t, version.SparePlaces-1)
	s.apply, s.kept = s.Apply, nil
	s.do(imported(span(departed, MaxOffsets-len(s.Offsets))...))
	s.refuses(imported(99), "100000 different tenants at most")
	s.do(remove(departed))
	last := s.BoundOfDeleted([]ids.TenantID{departed})
	s.do(imported(99))
	s.Catalog = assert.Must(Load(s.Snapshot()))
	s.apply = s.Apply
	s.refuses(create(0, departed), "one that is created again is still advanced")
	s.do(remove(99))
	s.serveAgain(max(last, dawn+hour))
}

func TestOnlyAnAdvanceCountsAsOneThoughOffsetsComeAndGo(t *testing.T) {
	s := small(t)
	before, raised := s.Clone(), 0
	s.apply = func(at ids.Position, cmd *Command) Result {
		result := s.applyAndVerify(at, cmd)
		if result.Delta != nil {
			raised += len(maps.Collect(s.OffsetsRaisedBy(result.Delta)))
		}
		return result
	}
	for _, op := range []Operation{imported(departed), remove(departed), create(0, departed), remove(departed)} {
		s.do(op)
		if missed := maps.Collect(s.OffsetsAbove(before)); raised != 1 || len(missed) != 1 || missed[departed] != hour {
			t.Errorf("after a %s, entries have made %d advances, and a member that missed them finds %v", op.Kind, raised, missed)
		}
	}
	loaded := assert.Must(Load(s.Snapshot()))
	if _, high := loaded.Bounds(); high < dawn+hour || len(maps.Collect(loaded.OffsetsAbove(s.Catalog))) > 0 {
		t.Errorf("a snapshot has the bound %d, or shows an advance that its catalog lacks", high)
	}
}

func TestFinalizingFreesThePlacesOfTenantsDeletedBefore(t *testing.T) {
	s := smallAt(t, version.ArchivedOffsets-1)
	s.do(imported(departed))
	s.do(remove(departed))
	for _, server := range s.ServersWhere(nil) {
		s.restartAs(version.ArchivedOffsets, server.Address)
	}
	s.do(finalize(version.ArchivedOffsets, version.ArchivedOffsets, version.ArchivedOffsets))
	if _, recorded := s.Offsets[departed]; recorded {
		t.Errorf("its place is still taken: %v", s.Offsets)
	}
	s.serveAgain(dawn + hour)
}

func TestADeletedTenantKeepsItsPlaceIfTheArchiveIsFull(t *testing.T) {
	skipIfSlow(t)
	s := small(t)
	s.apply, s.kept = s.Apply, nil
	s.fillArchive(MaxArchived-1, hour)
	s.do(imported(span(departed-1, MaxOffsets-len(s.Offsets))...))
	s.do(remove(departed-1, departed))
	s.do(imported(98))
	s.refuses(imported(97), "beside the 2000000 that it has deleted")
	s.serveAgain(dawn + hour)
}

func TestALargeArchiveIsRestoredInPartsAndRaisedLikeAnyOffset(t *testing.T) {
	old := small(t)
	old.fillArchive(100_000, hour)
	b := old.backup()
	for _, raise := range []stamp.Timestamp{0, hour} {
		s := old.successor()
		s.apply, s.kept = s.Apply, nil
		for _, op := range (Operation{Kind: Restore, Backup: b, To: b.Time + raise}).InParts(7) {
			if size := len(codec.Encode(op)); size > partBytes*11/10 {
				t.Fatalf("a %s has %d bytes", op.Kind, size)
			}
			s.do(op)
		}
		for tenant, saved := range old.OffsetsAbove(New()) {
			if offset, _ := s.OffsetOf(tenant); offset != saved+raise {
				t.Fatalf("tenant %d has the offset %d; want %d", tenant, offset, saved+raise)
			}
		}
		if s.archive.Len() != 100_000 || s.Owners.Len() != old.Owners.Len() || s.HighestArchived != old.HighestArchived+raise {
			t.Errorf("the cluster has %d tenants, and %d archived offsets of up to %d", s.Owners.Len(), s.archive.Len(), s.HighestArchived)
		}
	}
}

func TestATargetBelowAnArchivedOffsetDoesNotLowerIt(t *testing.T) {
	s := small(t)
	s.do(imported(departed))
	s.do(remove(departed))
	b := s.backup()
	b, _, err := b.WithAdvances(0, map[ids.TenantID]stamp.Timestamp{departed: dawn + hour/2})
	if err != nil {
		t.Fatal(err)
	}
	s.restoredAfter(b).serveAgain(dawn + hour)
}
