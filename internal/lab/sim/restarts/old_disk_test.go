package restarts

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// inEveryStore tells a story of each kind of store, with its decisive fault and without it.
func inEveryStore(t *testing.T, tell func(s scene.Story, fault bool)) {
	for name, begin := range scene.Stores {
		t.Run(name, func(t *testing.T) {
			scene.WithAndWithout(t, func(t *testing.T, fault bool) {
				tell(begin(t), fault)
			})
		})
	}
}

// C is down while three commands are confirmed. After a blackout B has an old disk, and A is 10 s late.
func TestOldDiskUndoesNoConfirmedCommand(t *testing.T) {
	inEveryStore(t, func(s scene.Story, fault bool) {
		disk := s.B.Backup()
		scene.Each(s.Lagging, (*sim.Machine).PowerOff)
		key := ids.RevokedKey{Key: 7, Until: sim.Origin.Add(365 * sim.Day).UnixMilli()}
		created, deleted := s.Confirmed(scene.Create(99)), s.Confirmed(scene.Remove(3))
		revoked := s.Confirmed(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{key}})

		s.Blackout()
		scene.RevertIf(fault, s.B, disk)
		s.PowerOn(s.Bare...)
		s.Run(10 * time.Second)
		s.A.Start() // Its disk has all three commands.
		s.Run(10 * time.Second)

		if created {
			s.ExpectKnown(s.Ask(s.Clients[0], 99))
		}
		if deleted && s.Ask(s.Clients[0], 3).Outcome == history.Issued {
			s.T.Error("the deletion of tenant 3 was confirmed, and it is served again")
		}
		if revoked && len(s.Catalog().RevokedKeys.Keys) == 0 {
			s.T.Error("the revocation of a key was confirmed, and the store no longer lists it")
		}
	})
}

// The same, with no copy of a disk. One bit of B's last record flips, which passes for a torn write.
func TestOneFlippedBitUndoesNoConfirmedCommand(t *testing.T) {
	inEveryStore(t, func(s scene.Story, fault bool) {
		scene.Each(s.Lagging, (*sim.Machine).PowerOff)
		s.Run(time.Second)
		created := s.Confirmed(scene.Create(99))
		s.Blackout()
		disk := slices.Clone(s.B.Backup())
		disk[len(disk)-1] ^= 1
		scene.RevertIf(fault, s.B, disk)
		s.PowerOn(s.Bare...)
		if call := s.Ask(s.Clients[0], 99); created {
			s.ExpectKnown(call)
		}
	})
}

// The same, with no blackout. A partition leaves A and every server but one on the far side, and B's machine is reverted.
func TestOldDiskBehindAPartitionUndoesNoConfirmedCommand(t *testing.T) {
	inEveryStore(t, func(s scene.Story, fault bool) {
		disk := s.B.Backup()
		heal := s.CutOff(append(s.Servers[:1:1], s.Lagging...)...)
		created := s.Confirmed(scene.Create(99))
		s.B.Kill()
		heal()
		heal = s.CutOff(append(s.Servers[:1:1], s.Bare...)...)
		scene.RevertIf(fault, s.B, disk)
		s.B.Start()
		s.Run(10 * time.Second)
		heal()
		s.Run(10 * time.Second)
		if call := s.Ask(s.Clients[0], 99); created {
			s.ExpectKnown(call)
		}
	})
}

// C is down for a minute. After a blackout B has an old disk, and wall clocks are a minute slow. The control has the old disk, and right clocks.
func TestOldDiskWithClocksSetBackSendsNoTimestampBack(t *testing.T) {
	for name, slow := range map[string]func(scene.Story) []*sim.Machine{
		"the members":                           func(s scene.Story) []*sim.Machine { return s.Bare },
		"all members but one, and most servers": func(s scene.Story) []*sim.Machine { return append(s.Servers[:3:3], s.Bare[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			inEveryStore(t, func(s scene.Story, fault bool) {
				disk := s.B.Backup()
				scene.Each(s.Lagging, (*sim.Machine).PowerOff)
				s.Run(time.Minute)
				before := s.Get(s.Clients[0], 2)
				s.Blackout()
				s.B.SwapDisk(disk)
				if fault {
					scene.Each(slow(s), func(m *sim.Machine) { m.SetWall(-time.Minute) })
				}
				s.PowerOn(s.Bare...)
				s.ExpectStillAbove(before, s.Clients[0])
			})
		})
	}
}

// Every clock is an hour fast for 2 s. All are right again from then on, and at the restart.
func TestOldDiskAfterClocksJumpedAheadSendsNoTimestampBack(t *testing.T) {
	jump := func(s scene.Story) {
		scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(time.Hour) })
		s.Run(2 * time.Second)
		s.Get(s.Clients[0], 2)
		scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })
		s.Run(5 * time.Second)
	}
	t.Run("while a member is down", func(t *testing.T) {
		inEveryStore(t, func(s scene.Story, fault bool) {
			disk := s.B.Backup()
			scene.Each(s.Lagging, (*sim.Machine).PowerOff)
			jump(s)
			before := s.Get(s.Clients[0], 2)
			s.Blackout()
			scene.RevertIf(fault, s.B, disk)
			s.PowerOn(s.Bare...)
			s.ExpectStillAbove(before, s.Clients[0])
		})
	})
	// Every disk has saved the jump. Two restarts that know nothing of each other then choose the same floor.
	t.Run("before the disk was copied", func(t *testing.T) {
		inEveryStore(t, func(s scene.Story, fault bool) {
			jump(s)
			s.Blackout()
			disk := s.B.Backup()
			s.PowerOn(s.Others(slices.Concat(s.Lagging, s.Servers, s.Clients)...)...)
			s.Run(20 * time.Second)
			before := stamp.Timestamp(s.Ask(s.Clients[0], 2).First)
			s.Blackout()
			scene.RevertIf(fault, s.B, disk)
			s.PowerOn(s.Bare...)
			s.ExpectStillAbove(before, s.NewClient())
		})
	})
}

// Every member is up when the operator gives the command, which needs --force only because the jump is over a day.
// C dies in that moment.
func TestOldDiskUndoesNoForcedAdvance(t *testing.T) {
	inEveryStore(t, func(s scene.Story, fault bool) {
		disk := s.B.Backup()
		op := s.Advance(2, 2*sim.Day)
		op.Force = true
		scene.Each(s.Lagging, (*sim.Machine).PowerOff)
		s.Confirmed(op)
		before := s.Get(s.Clients[0], 2)
		s.Blackout()
		scene.RevertIf(fault, s.B, disk)
		s.PowerOn(s.Bare...)
		s.ExpectStillAbove(before, s.Clients[0])
	})
}

// All three machines go back to before --lease was lengthened, while a primary that is cut off holds the long lease.
// In the control --lease is not lengthened.
func TestOldDisksWaitOutALeaseThatTheyNeverKnew(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, fault bool) {
		s := scene.NewStory(t, scene.Strict)
		disks := [][]byte{s.Members[0].Backup(), s.Members[1].Backup(), s.Members[2].Backup()}
		if fault {
			s.Setup.Lease = lease.Max
		}
		s.Blackout()
		s.PowerOn(s.Members...)
		s.Run(20 * time.Second)
		s.Get(s.Clients[0], 2)
		old := s.Primary(2)

		s.Setup.Lease = 0
		s.CutOff(old, s.Clients[0])
		scene.Each(s.Others(old, s.Clients[0], s.Clients[1]), (*sim.Machine).Kill)
		s.Run(10 * sim.Milli)
		for i, m := range s.Members {
			m.SwapDisk(disks[i])
		}
		s.PowerOn(s.Members...)
		var highest stamp.Timestamp
		for end := s.Now() + 4*time.Second; s.Now() < end && !t.Failed(); {
			for _, client := range s.Clients {
				call := client.Call(2, 1, 50*sim.Milli)
				s.Run(60 * sim.Milli)
				s.ExpectAbove(highest, call)
				highest = max(highest, stamp.Timestamp(call.First))
			}
		}
	})
}

// C is down, is falsely declared destroyed, and is replaced. It is then repaired, and B has an old disk. Those two are cut
// off with a server and a client, and with any other member that was down.
func TestRemovedMemberAndOneOldDiskStartNoSecondStore(t *testing.T) {
	inEveryStore(t, func(s scene.Story, fault bool) {
		disk, server, stray := s.B.Backup(), s.Servers[3], s.Clients[1]
		if len(s.Lagging) == 0 { // Three members can spare none, so the store grows once the disk is copied.
			s.Perform(scene.AddMember(s.NewMember()))
			s.Lagging = []*sim.Machine{s.C}
		}
		scene.Each(s.Lagging, (*sim.Machine).PowerOff)
		s.Run(time.Second)
		for _, dead := range s.Lagging {
			s.Perform(catalog.Operation{Kind: catalog.RemoveMember, Server: dead.Address, Members: sim.AddressesOf(s.Lagging)})
			s.Perform(scene.AddMember(s.NewMember()))
		}
		s.Run(time.Second)

		side := slices.Concat(s.Lagging, []*sim.Machine{s.B, server, stray})
		s.CutOff(side...)
		scene.Each(side, (*sim.Machine).Kill)
		s.Run(time.Second)
		scene.RevertIf(fault, s.B, disk)
		scene.Each(side, (*sim.Machine).Start)
		s.ExpectStillAbove(stamp.Timestamp(s.Ask(stray, 2).First), s.Clients[0])
	})
}

// One wall clock is ten minutes slow. The monotonic clocks run fast.
func TestFastClocksInARestartFromOldDisksSendNothingBack(t *testing.T) {
	inEveryStore(t, func(s scene.Story, fault bool) {
		disk := s.B.Backup()
		scene.Each(s.Lagging, (*sim.Machine).PowerOff)
		s.Run(time.Minute)
		before := s.Get(s.Clients[0], 2)
		s.Blackout()
		s.B.SwapDisk(disk)
		s.B.SetWall(-10 * time.Minute)
		scene.Each(s.Bare, func(m *sim.Machine) { m.Rate = map[bool]float64{true: 1.2, false: 1.04}[fault] })
		scene.Each(append(s.Servers[1:2:2], s.Bare...), (*sim.Machine).Start)
		s.ExpectStillAbove(before, s.Clients[0])
	})
}
