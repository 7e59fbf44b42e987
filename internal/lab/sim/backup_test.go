package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
)

func imageOfDisk(m *Machine) raftlog.Image {
	image, _, err := raftlog.Decode(m.Backup())
	assert.NoError(err)
	return image
}

// backupOfDisk does what `tso backup --from-data` does.
func backupOfDisk(m *Machine) *catalog.Backup { return assert.Must(store.BackupOf(imageOfDisk(m))) }

// The member saves an operation's entry, and is cut off before it hears that the entry is committed.
func TestBackupOfADiskHoldsEveryConfirmedOperationThatTheDiskHolds(t *testing.T) {
	key := ids.RevokedKey{Key: 7, Until: origin.Add(day).UnixMilli()}
	for name, c := range map[string]struct {
		op   catalog.Operation
		isIn func(*catalog.Backup) bool
	}{
		"an advance": {
			catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{2}, To: stamp.At(origin.Add(time.Hour))},
			func(b *catalog.Backup) bool {
				_, saved := b.Offsets[2]
				return saved
			},
		},
		"a revocation": {
			catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{key}},
			func(b *catalog.Backup) bool { return slices.Contains(b.RevokedKeys, key) },
		},
		"a new tenant": {
			catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{99}},
			func(b *catalog.Backup) bool { return b.Tenants() == 7 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			survivor := s.follower()
			s.begin(c.op)
			s.until("the survivor has saved the entry", func() bool {
				b, _ := survivor.drive.catalog().Backup()
				return c.isIn(b)
			})
			s.Disturb(s.Others(survivor), []*Machine{survivor}, Noise{Loss: 1})
			s.do(c.op)
			s.expect(c.isIn(backupOfDisk(survivor)), "the backup lacks it")
		})
	}
}

// The member has not heard that the entry is committed, and the last thing that it saves is its vote for the next leader.
func TestBackupOfADiskHoldsAConfirmedOperationThoughAnElectionHasBegunSince(t *testing.T) {
	s := newScenario(t)
	leader, survivor := s.Leader(), s.follower()
	each(where(s.Members, func(m *Machine) bool { return m != survivor }), func(m *Machine) { m.SlowDisk(20 * ms) })
	s.begin(create(99))
	s.until("the survivor has saved the entry", func() bool { return survivor.drive.catalog().Owners[99] != 0 })
	heal := s.Disturb(s.Others(survivor), []*Machine{survivor}, Noise{Loss: 1})
	s.do(create(99))
	leader.PowerOff()
	s.Run(10 * ms)
	heal()
	term := s.Catalog().Applied.Term
	s.until("the survivor has voted", func() bool { return imageOfDisk(survivor).HardState.GetTerm() > term })
	s.expect(backupOfDisk(survivor).Tenants() == 7, "the backup lacks the new tenant")
}

// A leader that is cut off saves a delete which is never committed, while the others go on serving the tenant.
func TestBackupOfADiskBoundsEveryTimestampThoughItsLastEntriesWereNeverCommitted(t *testing.T) {
	s := newScenario(t)
	deposed := s.Leader()
	s.cutOffButForReservations(deposed)
	s.begin(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{1}})
	s.Run(10 * ms)
	s.cutOff(deposed)
	s.Run(time.Minute)
	s.expect(deposed.drive.catalog().GroupOf(1).Seal.Revision != 0 && s.group(1) != nil, "the delete is not on that disk alone, so this test proves nothing")
	last, b := s.get(s.Clients[0], 2), backupOfDisk(deposed)
	s.expect(b.Floor(stamp.At(origin.Add(s.now)))-catalog.RestoreSlack > last, "a restore would start too low")
}

// The clocks were once an hour fast, so the horizon is that far ahead, and rises at half speed. A disk's last entry has
// such a time again, and is never committed. By that entry alone, the horizon would stand still for an hour.
func TestBackupOfADiskBoundsTheHorizonThoughAnUncommittedEntryHasAFastClock(t *testing.T) {
	s := newStory(t)
	for i, wall := range []time.Duration{time.Hour, 0} {
		each(s.machines, func(m *Machine) { m.SetWall(wall) })
		s.Run(5 * time.Second)
		s.do(create(ids.TenantID(90 + i)))
	}
	image := imageOfDisk(s.Leader())
	last, fast := lastOf(image), &catalog.Command{Time: stamp.At(origin.Add(s.now + time.Hour))}
	image.HardState.Commit = new(uint64(last.Revision))
	entry := &pb.Entry{Term: &last.Term, Index: new(uint64(last.Revision) + 1), Data: codec.Encode(fast)}
	image.Entries = append(image.Entries, entry)
	b := assert.Must(store.BackupOf(image))
	s.expect(b.Time == fast.Time, "the backup lacks the last entry, so this test proves nothing")

	s.Run(time.Minute)
	s.do(create(99))
	floor, horizon := b.Floor(stamp.At(origin.Add(s.now))), s.Catalog().Horizon.Limit
	s.expect(floor > horizon, "a restore would start %v below the horizon", horizon.Time().Sub(floor.Time()))
}
