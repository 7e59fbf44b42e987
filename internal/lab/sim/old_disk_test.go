package sim

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/history"
)

// These tests judge only what clients and operators are told. Each has a control, which is the same story without one of its faults.

// story is a scenario in which nobody asks unless the test does, and no server's time is biased.
type story struct {
	scenario
	a, b, c *Machine // The first leader, and two followers.
	// lagging is C and as many more followers as the store can spare. With B and one more, they make bare.
	lagging, bare []*Machine
	pair          together // B and the last follower, which are what two majorities of four share.
}

// together are members that fail as one, as those on one host do. It takes two old disks to lose a committed entry.
type together []*Machine

func (t together) and(others ...*Machine) []*Machine { return slices.Concat(others, t) }
func (t together) Start()                            { each(t, (*Machine).Start) }
func (t together) PowerOff()                         { each(t, (*Machine).PowerOff) }

func (t together) SetWall(ahead time.Duration) { each(t, func(m *Machine) { m.SetWall(ahead) }) }

func (t together) Backup() (disks [][]byte) {
	each(t, func(m *Machine) { disks = append(disks, m.Backup()) })
	return disks
}

func (t together) SwapDisk(disks [][]byte) {
	for i, m := range t {
		m.SwapDisk(disks[i])
	}
}

func newStory(t *testing.T, changes ...func(*Setup)) story {
	t.Parallel()
	setup := Setup{Size: Size{Servers: 4, Groups: 3, Tenants: 6, Clients: 2}, Seed: *scenarioSeed, Members: 4, Zones: 3, Latency: ms / 4, Sync: ms}
	for _, change := range changes {
		change(&setup)
	}
	if *tracing {
		setup.Trace = os.Stdout
	}
	s := formStore(t, setup)
	t.Cleanup(func() {
		if s.failure != nil {
			t.Error(s.failure)
		}
	})
	s.do(catalog.Operation{Kind: catalog.Pause})
	s.Run(4 * time.Second)
	return s.cast()
}

// cast gives the present members their parts.
func (s scenario) cast() story {
	followers := s.followers()
	lagging, bare := followers[1:1+len(s.Members)-s.majority()], append(s.followers(), s.Leader())[:s.majority()]
	return story{s, s.Leader(), followers[0], followers[1], lagging, bare, together{followers[0], followers[len(followers)-1]}}
}

func strict(s *Setup) { s.Members, s.Strict = 3, true }

func withMembers(n int) func(*Setup) { return func(s *Setup) { s.Members = n } }

// newOddStory begins with a store of four and no flag, which then loses or gains a member.
func newOddStory(t *testing.T, members int, changes ...func(*Setup)) story {
	s := newStory(t, changes...)
	if members == 3 {
		s.do(removeMember(s.c))
		s.c.Retire()
	} else {
		s.do(addMember(s.NewMember()))
	}
	s.Run(time.Second)
	return s.cast()
}

// stores begin a story with each kind of store.
var stores = map[string]func(*testing.T) story{
	"four":          func(t *testing.T) story { return newStory(t) },
	"six":           func(t *testing.T) story { return newStory(t, withMembers(6)) },
	"three of four": func(t *testing.T) story { return newOddStory(t, 3) },
	"five of four":  func(t *testing.T) story { return newOddStory(t, 5) },
	"three, strict": func(t *testing.T) story { return newStory(t, strict) },
}

// inEveryStore tells a story of each kind of store, with its decisive fault and without it.
func inEveryStore(t *testing.T, tell func(s story, fault bool)) {
	for name, begin := range stores {
		t.Run(name, func(t *testing.T) {
			withAndWithout(t, func(t *testing.T, fault bool) {
				tell(begin(t), fault)
			})
		})
	}
}

// withAndWithout runs a story with its decisive fault, and without it.
func withAndWithout(t *testing.T, tell func(t *testing.T, fault bool)) {
	t.Run("fault", func(t *testing.T) { tell(t, true) })
	t.Run("control", func(t *testing.T) { tell(t, false) })
}

// confirmed gives a command 3 s, and reports whether its operator was told that it is done.
func (s story) confirmed(op catalog.Operation) bool {
	outcome, ok := s.Do(3*time.Second, op)
	confirmed := ok && outcome.Err == nil
	s.expect(confirmed, "the store did not confirm the %s: %v", op.Kind, outcome.Err)
	return confirmed
}

// ask has a client ask for a tenant, and wait for 10 s at most.
func (s story) ask(client *Machine, tenant ids.TenantID) *Call {
	s.Run(1)
	call := client.Call(tenant, 1, recoveryLimit)
	s.Await(2*recoveryLimit, func() bool { return call.Ended })
	return call
}

func (s story) expectNoWait(call *Call) {
	s.t.Helper()
	if call.Outcome == history.GaveUp {
		s.t.Errorf("the store did not serve tenant %d within 10 s", call.Tenant)
	}
}

func (s story) expectAbove(earlier stamp.Timestamp, call *Call) {
	s.t.Helper()
	if got := stamp.Timestamp(call.First); call.Outcome == history.Issued && got <= earlier {
		s.t.Errorf("tenant %d got %d and then %d, which is %v earlier", call.Tenant, earlier, got, earlier.Time().Sub(got.Time()))
	}
}

// expectKnown demands that a tenant is not called unknown, and that the store serves it.
func (s story) expectKnown(call *Call) {
	s.t.Helper()
	s.expectNoWait(call)
	if call.Outcome == history.Unknown {
		s.t.Errorf("the creation of tenant %d was confirmed, and a client is now told that it is unknown", call.Tenant)
	}
}

func (s story) blackout() {
	each(slices.Concat(s.stores, s.Servers), (*Machine).PowerOff)
	s.Run(time.Second)
}

// powerOn starts some members, and every server.
func (s story) powerOn(members ...*Machine) {
	each(slices.Concat(members, s.Servers), (*Machine).Start)
}

// revertIf gives a member an earlier copy of its disk.
func revertIf(fault bool, m *Machine, disk []byte) {
	if fault {
		m.SwapDisk(disk)
	}
}

const wentBack = `and then \d+, which is \S+ earlier`

// expectStillAbove asks for tenant 2, which the store must serve.
func (s story) expectStillAbove(earlier stamp.Timestamp, client *Machine) {
	s.t.Helper()
	call := s.ask(client, 2)
	s.expectNoWait(call)
	s.expectAbove(earlier, call)
}

// C is down while three commands are confirmed. After a blackout B has an old disk, and A is 10 s late.
func TestOldDiskUndoesNoConfirmedCommand(t *testing.T) {
	inEveryStore(t, func(s story, fault bool) {
		disk := s.b.Backup()
		each(s.lagging, (*Machine).PowerOff)
		key := ids.RevokedKey{Key: 7, Until: origin.Add(365 * day).UnixMilli()}
		created, deleted := s.confirmed(create(99)), s.confirmed(remove(3))
		revoked := s.confirmed(catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{key}})

		s.blackout()
		revertIf(fault, s.b, disk)
		s.powerOn(s.bare...)
		s.Run(10 * time.Second)
		s.a.Start() // Its disk has all three commands.
		s.Run(10 * time.Second)

		if created {
			s.expectKnown(s.ask(s.Clients[0], 99))
		}
		if deleted && s.ask(s.Clients[0], 3).Outcome == history.Issued {
			s.t.Error("the deletion of tenant 3 was confirmed, and it is served again")
		}
		if revoked && len(s.Catalog().RevokedKeys.Keys) == 0 {
			s.t.Error("the revocation of a key was confirmed, and the store no longer lists it")
		}
	})
}

// The same, with no copy of a disk. One bit of B's last record flips, which passes for a torn write.
func TestOneFlippedBitUndoesNoConfirmedCommand(t *testing.T) {
	inEveryStore(t, func(s story, fault bool) {
		each(s.lagging, (*Machine).PowerOff)
		s.Run(time.Second)
		created := s.confirmed(create(99))
		s.blackout()
		disk := slices.Clone(s.b.Backup())
		disk[len(disk)-1] ^= 1
		revertIf(fault, s.b, disk)
		s.powerOn(s.bare...)
		if call := s.ask(s.Clients[0], 99); created {
			s.expectKnown(call)
		}
	})
}

// The same, with no blackout. A partition leaves A and every server but one on the far side, and B's machine is reverted.
func TestOldDiskBehindAPartitionUndoesNoConfirmedCommand(t *testing.T) {
	inEveryStore(t, func(s story, fault bool) {
		disk := s.b.Backup()
		heal := s.cutOff(append(s.Servers[:1:1], s.lagging...)...)
		created := s.confirmed(create(99))
		s.b.Kill()
		heal()
		heal = s.cutOff(append(s.Servers[:1:1], s.bare...)...)
		revertIf(fault, s.b, disk)
		s.b.Start()
		s.Run(10 * time.Second)
		heal()
		s.Run(10 * time.Second)
		if call := s.ask(s.Clients[0], 99); created {
			s.expectKnown(call)
		}
	})
}

// C is down for a minute. After a blackout B has an old disk, and wall clocks are a minute slow. The control has the old disk, and right clocks.
func TestOldDiskWithClocksSetBackSendsNoTimestampBack(t *testing.T) {
	for name, slow := range map[string]func(story) []*Machine{
		"the members":                           func(s story) []*Machine { return s.bare },
		"all members but one, and most servers": func(s story) []*Machine { return append(s.Servers[:3:3], s.bare[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			inEveryStore(t, func(s story, fault bool) {
				disk := s.b.Backup()
				each(s.lagging, (*Machine).PowerOff)
				s.Run(time.Minute)
				before := s.get(s.Clients[0], 2)
				s.blackout()
				s.b.SwapDisk(disk)
				if fault {
					each(slow(s), func(m *Machine) { m.SetWall(-time.Minute) })
				}
				s.powerOn(s.bare...)
				s.expectStillAbove(before, s.Clients[0])
			})
		})
	}
}

// Every clock is an hour fast for 2 s. All are right again from then on, and at the restart.
func TestOldDiskAfterClocksJumpedAheadSendsNoTimestampBack(t *testing.T) {
	jump := func(s story) {
		each(s.machines, func(m *Machine) { m.SetWall(time.Hour) })
		s.Run(2 * time.Second)
		s.get(s.Clients[0], 2)
		each(s.machines, func(m *Machine) { m.SetWall(0) })
		s.Run(5 * time.Second)
	}
	t.Run("while a member is down", func(t *testing.T) {
		inEveryStore(t, func(s story, fault bool) {
			disk := s.b.Backup()
			each(s.lagging, (*Machine).PowerOff)
			jump(s)
			before := s.get(s.Clients[0], 2)
			s.blackout()
			revertIf(fault, s.b, disk)
			s.powerOn(s.bare...)
			s.expectStillAbove(before, s.Clients[0])
		})
	})
	// Every disk has saved the jump. Two restarts that know nothing of each other then choose the same floor.
	t.Run("before the disk was copied", func(t *testing.T) {
		inEveryStore(t, func(s story, fault bool) {
			jump(s)
			s.blackout()
			disk := s.b.Backup()
			s.powerOn(s.Others(slices.Concat(s.lagging, s.Servers, s.Clients)...)...)
			s.Run(20 * time.Second)
			before := stamp.Timestamp(s.ask(s.Clients[0], 2).First)
			s.blackout()
			revertIf(fault, s.b, disk)
			s.powerOn(s.bare...)
			s.expectStillAbove(before, s.NewClient())
		})
	})
}

// Every member is up when the operator gives the command, which needs --force only because the jump is over a day.
// C dies in that moment.
func TestOldDiskUndoesNoForcedAdvance(t *testing.T) {
	inEveryStore(t, func(s story, fault bool) {
		disk := s.b.Backup()
		op := s.advance(2, 2*day)
		op.Force = true
		each(s.lagging, (*Machine).PowerOff)
		s.confirmed(op)
		before := s.get(s.Clients[0], 2)
		s.blackout()
		revertIf(fault, s.b, disk)
		s.powerOn(s.bare...)
		s.expectStillAbove(before, s.Clients[0])
	})
}

// All three machines go back to before --lease was lengthened, while a primary that is cut off holds the long lease.
// In the control --lease is not lengthened.
func TestOldDisksWaitOutALeaseThatTheyNeverKnew(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newStory(t, strict)
		disks := [][]byte{s.Members[0].Backup(), s.Members[1].Backup(), s.Members[2].Backup()}
		if fault {
			s.setup.Lease = lease.Max
		}
		s.blackout()
		s.powerOn(s.Members...)
		s.Run(20 * time.Second)
		s.get(s.Clients[0], 2)
		old := s.Primary(2)

		s.setup.Lease = 0
		s.cutOff(old, s.Clients[0])
		each(s.Others(old, s.Clients[0], s.Clients[1]), (*Machine).Kill)
		s.Run(10 * ms)
		for i, m := range s.Members {
			m.SwapDisk(disks[i])
		}
		s.powerOn(s.Members...)
		var highest stamp.Timestamp
		for end := s.now + 4*time.Second; s.now < end && !t.Failed(); {
			for _, client := range s.Clients {
				call := client.Call(2, 1, 50*ms)
				s.Run(60 * ms)
				s.expectAbove(highest, call)
				highest = max(highest, stamp.Timestamp(call.First))
			}
		}
	})
}

// C is down, is falsely declared destroyed, and is replaced. It is then repaired, and B has an old disk. Those two are cut
// off with a server and a client, and with any other member that was down.
func TestRemovedMemberAndOneOldDiskStartNoSecondStore(t *testing.T) {
	inEveryStore(t, func(s story, fault bool) {
		disk, server, stray := s.b.Backup(), s.Servers[3], s.Clients[1]
		if len(s.lagging) == 0 { // Three members can spare none, so the store grows once the disk is copied.
			s.do(addMember(s.NewMember()))
			s.lagging = []*Machine{s.c}
		}
		each(s.lagging, (*Machine).PowerOff)
		s.Run(time.Second)
		for _, dead := range s.lagging {
			s.do(catalog.Operation{Kind: catalog.RemoveMember, Server: dead.Address, Members: addressesOf(s.lagging)})
			s.do(addMember(s.NewMember()))
		}
		s.Run(time.Second)

		side := slices.Concat(s.lagging, []*Machine{s.b, server, stray})
		s.cutOff(side...)
		each(side, (*Machine).Kill)
		s.Run(time.Second)
		revertIf(fault, s.b, disk)
		each(side, (*Machine).Start)
		s.expectStillAbove(stamp.Timestamp(s.ask(stray, 2).First), s.Clients[0])
	})
}

// One wall clock is ten minutes slow. The monotonic clocks run fast.
func TestFastClocksInARestartFromOldDisksSendNothingBack(t *testing.T) {
	inEveryStore(t, func(s story, fault bool) {
		disk := s.b.Backup()
		each(s.lagging, (*Machine).PowerOff)
		s.Run(time.Minute)
		before := s.get(s.Clients[0], 2)
		s.blackout()
		s.b.SwapDisk(disk)
		s.b.SetWall(-10 * time.Minute)
		each(s.bare, func(m *Machine) { m.rate = map[bool]float64{true: 1.2, false: 1.04}[fault] })
		each(append(s.Servers[1:2:2], s.bare...), (*Machine).Start)
		s.expectStillAbove(before, s.Clients[0])
	})
}
