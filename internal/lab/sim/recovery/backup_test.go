package recovery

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
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func imageOfDisk(m *sim.Machine) raftlog.Image {
	image, _, err := raftlog.Decode(m.Backup())
	assert.NoError(err)
	return image
}

// backupOfDisk does what `tso backup --from-data` does.
func backupOfDisk(m *sim.Machine) *catalog.Backup { return assert.Must(store.BackupOf(imageOfDisk(m))) }

// The member saves an operation's entry, and is cut off before it hears that the entry is committed.
func TestBackupOfADiskHoldsEveryConfirmedOperationThatTheDiskHolds(t *testing.T) {
	key := ids.RevokedKey{Key: 7, Until: sim.Origin.Add(sim.Day).UnixMilli()}
	for name, c := range map[string]struct {
		op   catalog.Operation
		isIn func(*catalog.Backup) bool
	}{
		"an advance": {
			catalog.Operation{Kind: catalog.Advance, Tenants: []ids.TenantID{2}, To: stamp.At(sim.Origin.Add(time.Hour))},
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
			s := scene.NewScenario(t)
			survivor := s.Follower()
			s.Begin(c.op)
			s.Until("the survivor has saved the entry", func() bool {
				b, _ := survivor.Drive.Catalog().Backup()
				return c.isIn(b)
			})
			s.Disturb(s.Others(survivor), []*sim.Machine{survivor}, sim.Noise{Loss: 1})
			s.Perform(c.op)
			s.Expect(c.isIn(backupOfDisk(survivor)), "the backup lacks it")
		})
	}
}

// The member has not heard that the entry is committed. Up to release 0.4.0, the last thing that it saved could be its vote for
// the next leader. This build saves that term only with a later write.
func TestBackupOfADiskHoldsAConfirmedOperationThoughAnElectionHasBegunSince(t *testing.T) {
	s := scene.NewScenario(t)
	leader, survivor := s.Leader(), s.Follower()
	scene.Each(sim.Where(s.Members, func(m *sim.Machine) bool { return m != survivor }), func(m *sim.Machine) { m.SlowDisk(20 * sim.Milli) })
	s.Begin(scene.Create(99))
	s.Until("the survivor has saved the entry", func() bool { return survivor.Drive.Catalog().Owners.Of(99) != 0 })
	heal := s.Disturb(s.Others(survivor), []*sim.Machine{survivor}, sim.Noise{Loss: 1})
	s.Perform(scene.Create(99))
	voted := imageOfDisk(survivor)
	s.Expect(voted.HardState.GetCommit() < uint64(sim.LastOf(voted).Revision), "the disk has no uncommitted entry, so this test proves nothing")
	voted.HardState.Term = new(voted.HardState.GetTerm() + 1)
	s.Expect(assert.Must(store.BackupOf(voted)).Tenants() == 7, "the backup of a disk that ends with a vote lacks the new tenant")
	leader.PowerOff()
	s.Run(10 * sim.Milli)
	heal()
	term := s.Catalog().Applied.Term
	s.Until("the survivor has saved the next term", func() bool { return imageOfDisk(survivor).HardState.GetTerm() > term })
	s.Expect(backupOfDisk(survivor).Tenants() == 7, "the backup lacks the new tenant")
}

// A leader that is cut off saves a delete which is never committed, while the others go on serving the tenant.
func TestBackupOfADiskBoundsEveryTimestampThoughItsLastEntriesWereNeverCommitted(t *testing.T) {
	s := scene.NewScenario(t)
	deposed := s.Leader()
	s.CutOffButForReservations(deposed)
	s.Begin(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{1}})
	s.Run(10 * sim.Milli)
	s.CutOff(deposed)
	s.Run(time.Minute)
	s.Expect(deposed.Drive.Catalog().GroupOf(1).Seal.Revision != 0 && s.Group(1) != nil, "the delete is not on that disk alone, so this test proves nothing")
	last, b := s.Get(s.Clients[0], 2), backupOfDisk(deposed)
	s.Expect(b.Floor(stamp.At(sim.Origin.Add(s.Now())))-catalog.RestoreSlack > last, "a restore would start too low")
}

// The clocks were once an hour fast, so the horizon is that far ahead, and rises at half speed. A disk's last entry has
// such a time again, and is never committed. By that entry alone, the horizon would stand still for an hour.
func TestBackupOfADiskBoundsTheHorizonThoughAnUncommittedEntryHasAFastClock(t *testing.T) {
	s := scene.NewStory(t)
	for i, wall := range []time.Duration{time.Hour, 0} {
		scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(wall) })
		s.Run(5 * time.Second)
		s.Perform(scene.Create(ids.TenantID(90 + i)))
	}
	image := imageOfDisk(s.Leader())
	last, fast := sim.LastOf(image), &catalog.Command{Time: stamp.At(sim.Origin.Add(s.Now() + time.Hour))}
	image.HardState.Commit = new(uint64(last.Revision))
	entry := &pb.Entry{Term: &last.Term, Index: new(uint64(last.Revision) + 1), Data: codec.Encode(fast)}
	image.Entries = append(image.Entries, entry)
	b := assert.Must(store.BackupOf(image))
	s.Expect(b.Time == fast.Time, "the backup lacks the last entry, so this test proves nothing")

	s.Run(time.Minute)
	s.Perform(scene.Create(99))
	floor, horizon := b.Floor(stamp.At(sim.Origin.Add(s.Now()))), s.Catalog().Horizon.Limit
	s.Expect(floor > horizon, "a restore would start %v below the horizon", horizon.Time().Sub(floor.Time()))
}
