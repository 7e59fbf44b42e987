package store

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// granting is a serving member that has granted nothing for a long time. Its first server is the one that renews.
type granting struct {
	*Member
	at    clock.Instant
	round lease.Round
}

const (
	renewer            = "s:0"
	renewerIncarnation = 1
)

func newGranting(t *testing.T) *granting {
	g := &granting{Member: fullSized(t), at: clock.Instant(time.Minute)}
	join(t, g.Member)
	g.Tick(g.at, stamp.Second)
	return g
}

func (g *granting) renew(length time.Duration) (granted bool) {
	g.round++
	renew := &msg.Renew{Incarnation: renewerIncarnation, Round: g.round, Length: length, View: g.catalog.Changed, Ready: true}
	return g.Grants.Answer(g.at, renewer, g.catalog.Cluster, renew).Grant.Round != 0
}

func (g *granting) commit(command catalog.Command) {
	command.Time = stamp.Second
	entry := &pb.Entry{Term: g.replica.Log().Hard().Term, Index: new(uint64(g.catalog.Applied.Revision + 1)), Data: codec.Encode(command)}
	stateMachine{g.Member}.Applied(entry, &command, g.catalog.ApplyEntry(storage.PositionOf(entry), &command, entry.Data))
}

func (g *granting) enterNewEra() {
	g.replica.Log().SetHard(&pb.HardState{Term: new((g.catalog.Era + 1).FirstTerm())})
}

// interrupter is a lock that runs a function when it has been released a given number of times.
type interrupter struct {
	unlocks int
	then    func()
}

func (*interrupter) Lock() {}

func (l *interrupter) Unlock() {
	l.unlocks--
	if l.unlocks == 0 {
		l.then()
	}
}

// A grant that is made before the member releases its server is harmless. It counts as made when it is recorded.
func TestNoGrantIsMadeOnceTheMemberHasReleasedItsServer(t *testing.T) {
	for _, coreFirst := range []bool{true, false} {
		for moment, interrupted := 1, true; interrupted; moment++ {
			g := newGranting(t)
			first, second := func() { g.renew(time.Second) }, func() {
				g.commit(catalog.Command{Dismissing: &catalog.Dismissal{Incarnations: []ids.Incarnation{renewerIncarnation}}})
				g.Tick(g.at, stamp.Second)
			}
			if coreFirst {
				first, second = second, first
			}
			lock := g.config.GrantLock.(*interrupter)
			*lock = interrupter{moment, second}
			first()
			interrupted = lock.unlocks <= 0
			*lock = interrupter{}
			if !interrupted {
				second()
			}
			said := g.peers.Self.Heartbeat
			if !slices.Contains(said.Released, renewerIncarnation) {
				t.Fatalf("the member has not released the server (core first: %t, moment %d)", coreFirst, moment)
			}
			g.Tick(g.at, stamp.Second)
			if g.peers.Self.Heartbeat.SinceGrantsEnded != said.SinceGrantsEnded {
				t.Errorf("the member granted after it had released the server (core first: %t, moment %d)", coreFirst, moment)
			}
		}
	}
}

// The core and the grant path meet only at the lock. So to run one of them at each moment at which the other has
// released the lock is to try every way in which they can interleave.
func TestEveryGrantIsCountedInWhatTheMemberSaysOrIsNeverMade(t *testing.T) {
	type story struct {
		before      func(*granting)
		core        func(*granting)
		saysStopped func(*granting) bool
	}
	for name, story := range map[string]story{
		"the member enters a new era": {
			func(*granting) {},
			func(g *granting) {
				g.enterNewEra()
				g.Tick(g.at, stamp.Second)
			},
			func(g *granting) bool { return g.peers.Self.Heartbeat.SinceGrantsEnded > 0 },
		},
		"the new era opens": {
			func(g *granting) {
				g.enterNewEra()
				g.commit(catalog.Command{})
				g.Tick(g.at, stamp.Second)
			},
			func(g *granting) {
				g.commit(catalog.Command{Restart: &catalog.Restart{}})
				g.Tick(g.at, stamp.Second)
			},
			func(g *granting) bool { return g.Serving() },
		},
	} {
		stopped := false
		for _, coreFirst := range []bool{true, false} {
			for moment, interrupted := 1, true; interrupted; moment++ {
				g, granted := newGranting(t), false
				story.before(g)
				first, second := func() { granted = g.renew(time.Second) }, func() { story.core(g) }
				if coreFirst {
					first, second = second, first
				}
				lock := g.config.GrantLock.(*interrupter)
				*lock = interrupter{moment, second}
				first()
				interrupted = lock.unlocks <= 0
				if interrupted && granted && story.saysStopped(g) {
					t.Errorf("%s: the member granted, and yet says that it holds no grant (core first: %t, moment %d)", name, coreFirst, moment)
				}
				stopped = stopped || interrupted && story.saysStopped(g)
			}
		}
		if !stopped {
			t.Errorf("%s: the member never said that it had stopped, so nothing was tested", name)
		}
	}
}

func TestAServerThatANewCatalogLacksGetsNoGrant(t *testing.T) {
	for _, lacks := range []bool{false, true} {
		g := &granting{Member: fullSized(t), at: 1}
		if lacks {
			g.catalog.Servers[renewer].Incarnation += 1000 // The grant path has its own copy, until the member joins with this catalog.
		}
		join(t, g.Member)
		if granted := g.renew(time.Second); granted == lacks {
			t.Errorf("a server got a grant: %t; only lost entries knew of it: %t", granted, lacks)
		}
	}
}

func TestRenewalsThatTheCoreTakesTogetherStillCountAsSteady(t *testing.T) {
	g := newGranting(t)
	for range 100 {
		for range 4 {
			g.at = g.at.Add(lease.Interval(lease.Min))
			g.renew(lease.Min)
		}
		g.TakeRenewals(g.at)
	}
	if ready := g.servers().ReadyFor(g.catalog.Servers[renewer]); ready < time.Second {
		t.Errorf("a server that renewed on time for 2 s has been ready for %v", ready)
	}
}

// Every server knows every incarnation from its view. One that could say Stopped for another would end that one's grants early.
func TestServerCannotRenewOrStopAnothersIncarnation(t *testing.T) {
	g := newGranting(t)
	renew := &msg.Renew{Incarnation: renewerIncarnation, Round: 1, Length: 30 * time.Millisecond, View: g.catalog.Changed, Stopped: true}
	if response := g.Grants.Answer(g.at, "s:1", g.catalog.Cluster, renew); response.Send || response.Wake {
		t.Errorf("s:1 spoke as %s, and got %+v", renewer, response)
	}
}
