package scene

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
)

func ForEvenStores(t *testing.T, tell func(t *testing.T, members int)) {
	for _, members := range []int{4, 6} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) { tell(t, members) })
	}
}

// These tests judge only what clients and operators are told. Each has a control, which is the same story without one of its faults.

// Story is a scenario in which nobody asks unless the test does, and no server's time is biased.
type Story struct {
	Scenario
	A, B, C *sim.Machine // The first leader, and two followers.
	// Lagging is C and as many more followers as the store can spare. With B and one more, they make bare.
	Lagging, Bare []*sim.Machine
	Pair          Together // B and the last follower, which are what two majorities of four share.
}

// Together are members that fail as one, as those on one host do. It takes two old disks to lose a committed entry.
type Together []*sim.Machine

func (t Together) And(others ...*sim.Machine) []*sim.Machine { return slices.Concat(others, t) }

func (t Together) Start() { Each(t, (*sim.Machine).Start) }

func (t Together) PowerOff() { Each(t, (*sim.Machine).PowerOff) }

func (t Together) SetWall(ahead time.Duration) { Each(t, func(m *sim.Machine) { m.SetWall(ahead) }) }

func (t Together) Backup() (disks [][]byte) {
	Each(t, func(m *sim.Machine) { disks = append(disks, m.Backup()) })
	return disks
}

func (t Together) SwapDisk(disks [][]byte) {
	for i, m := range t {
		m.SwapDisk(disks[i])
	}
}

func NewStory(t *testing.T, changes ...func(*sim.Setup)) Story {
	t.Parallel()
	setup := sim.Setup{Size: sim.Size{Servers: 4, Groups: 3, Tenants: 6, Clients: 2}, Seed: *ScenarioSeed, Members: 4, Zones: 3, Latency: sim.Milli / 4, Sync: sim.Milli}
	for _, change := range changes {
		change(&setup)
	}
	if *Tracing {
		setup.Trace = os.Stdout
	}
	s := formStore(t, setup)
	t.Cleanup(func() {
		if s.Failure != nil {
			t.Error(s.Failure)
		}
	})
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	s.Run(4 * time.Second)
	return s.cast()
}

// cast gives the present members their parts.
func (s Scenario) cast() Story {
	followers := s.Followers()
	lagging, bare := followers[1:1+len(s.Members)-s.Majority()], append(s.Followers(), s.Leader())[:s.Majority()]
	return Story{s, s.Leader(), followers[0], followers[1], lagging, bare, Together{followers[0], followers[len(followers)-1]}}
}

func Strict(s *sim.Setup) { s.Members, s.Strict = 3, true }

func WithMembers(n int) func(*sim.Setup) { return func(s *sim.Setup) { s.Members = n } }

// NewOddStory begins with a store of four and no flag, which then loses or gains a member.
func NewOddStory(t *testing.T, members int, changes ...func(*sim.Setup)) Story {
	s := NewStory(t, changes...)
	if members == 3 {
		s.Perform(RemoveMember(s.C))
		s.C.Retire()
	} else {
		s.Perform(AddMember(s.NewMember()))
	}
	s.Run(time.Second)
	return s.cast()
}

// Stores begin a story with each kind of store.
var Stores = map[string]func(*testing.T) Story{
	"four":          func(t *testing.T) Story { return NewStory(t) },
	"six":           func(t *testing.T) Story { return NewStory(t, WithMembers(6)) },
	"three of four": func(t *testing.T) Story { return NewOddStory(t, 3) },
	"five of four":  func(t *testing.T) Story { return NewOddStory(t, 5) },
	"three, strict": func(t *testing.T) Story { return NewStory(t, Strict) },
}

// WithAndWithout runs a story with its decisive fault, and without it.
func WithAndWithout(t *testing.T, tell func(t *testing.T, fault bool)) {
	t.Run("fault", func(t *testing.T) { tell(t, true) })
	t.Run("control", func(t *testing.T) { tell(t, false) })
}

// Confirmed gives a command 3 s, and reports whether its operator was told that it is done.
func (s Story) Confirmed(op catalog.Operation) bool {
	outcome, ok := s.Do(3*time.Second, op)
	confirmed := ok && outcome.Err == nil
	s.Expect(confirmed, "the store did not confirm the %s: %v", op.Kind, outcome.Err)
	return confirmed
}

// Ask has a client ask for a tenant, and wait for 10 s at most.
func (s Story) Ask(client *sim.Machine, tenant ids.TenantID) *sim.Call {
	s.Run(1)
	call := client.Call(tenant, 1, sim.RecoveryLimit)
	s.Await(2*sim.RecoveryLimit, func() bool { return call.Ended })
	return call
}

func (s Story) expectNoWait(call *sim.Call) {
	s.T.Helper()
	if call.Outcome == history.GaveUp {
		s.T.Errorf("the store did not serve tenant %d within 10 s", call.Tenant)
	}
}

func (s Story) ExpectAbove(earlier stamp.Timestamp, call *sim.Call) {
	s.T.Helper()
	if got := stamp.Timestamp(call.First); call.Outcome == history.Issued && got <= earlier {
		s.T.Errorf("tenant %d got %d and then %d, which is %v earlier", call.Tenant, earlier, got, earlier.Time().Sub(got.Time()))
	}
}

// ExpectKnown demands that a tenant is not called unknown, and that the store serves it.
func (s Story) ExpectKnown(call *sim.Call) {
	s.T.Helper()
	s.expectNoWait(call)
	if call.Outcome == history.Unknown {
		s.T.Errorf("the creation of tenant %d was confirmed, and a client is now told that it is unknown", call.Tenant)
	}
}

func (s Story) Blackout() {
	Each(slices.Concat(s.Stores, s.Servers), (*sim.Machine).PowerOff)
	s.Run(time.Second)
}

// PowerOn starts some members, and every server.
func (s Story) PowerOn(members ...*sim.Machine) {
	Each(slices.Concat(members, s.Servers), (*sim.Machine).Start)
}

// RevertIf gives a member an earlier copy of its disk.
func RevertIf(fault bool, m *sim.Machine, disk []byte) {
	if fault {
		m.SwapDisk(disk)
	}
}

const WentBack = `and then \d+, which is \S+ earlier`

// ExpectStillAbove asks for tenant 2, which the store must serve.
func (s Story) ExpectStillAbove(earlier stamp.Timestamp, client *sim.Machine) {
	s.T.Helper()
	call := s.Ask(client, 2)
	s.expectNoWait(call)
	s.ExpectAbove(earlier, call)
}

func (s Story) ExpectServed(client *sim.Machine, tenant ids.TenantID) {
	s.T.Helper()
	if call := s.Ask(client, tenant); call.Outcome != history.Issued {
		s.T.Errorf("tenant %d was not served within 10 s", tenant)
		for _, m := range sim.Where(s.Members, (*sim.Machine).Running) {
			s.T.Logf("%v, at revision %d: %v", m, m.Member().Catalog().Applied.Revision, m.Member().Ready())
		}
	}
}

// Unjudged lets time pass, until done if that is not nil. The judge would stop it as soon as two catalogs differ.
func (s Story) Unjudged(limit time.Duration, done func() bool) {
	if done == nil {
		done = func() bool { return false }
	}
	for end := s.Now() + limit; s.Now() < end && !done(); s.Failure = nil {
		s.Await(end-s.Now(), done)
	}
}

// In these scenarios the store restarts twice, and the second restart knows nothing of the first; see journal/decisions/horizon.md.

// RestartWith cuts the power to the store and the servers, so that no process remembers the log, and starts some members again.
func (s Scenario) RestartWith(members ...*sim.Machine) {
	Each(slices.Concat(s.Members, s.Servers), (*sim.Machine).PowerOff)
	s.Run(10 * sim.Milli) // Not even a message in flight.
	Each(slices.Concat(members, s.Servers), (*sim.Machine).Start)
	s.Run(4 * time.Second)
}
