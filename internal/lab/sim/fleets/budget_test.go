package fleets

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/budget"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// count returns a counter of some messages between members and servers.
func (f *fleet) count(match func(*msg.Message) bool) *int {
	count := new(int)
	f.DisturbBoth(f.Members, f.Servers, sim.Noise{Only: func(m *msg.Message) bool {
		if m != nil && match(m) {
			*count++
		}
		return false
	}})
	return count
}

// allowed returns half as much again as the budget allows one sender in some time. What a server waits for is not held to it.
func (f *fleet) allowed(cost budget.Cost, during time.Duration) int {
	return int(3 * during / cost.Spacing(f.servers) / 2)
}

func TestStreamOfChangesReachesALargeFleetInBatchesAndDrawsFewMarks(t *testing.T) {
	const lasts, gap = 2 * time.Second, 20 * sim.Milli
	f := newFleet(t, shape{servers: 290, callsPerSecond: 1000, cores: 2, lanes: 1})
	deltas, marks := f.count(func(m *msg.Message) bool { return m.Deltas != nil }), f.count(func(m *msg.Message) bool { return m.Mark != nil })
	for i := range int(lasts / gap) {
		f.AddMachine(fmt.Sprint("newcomer", i), sim.StartServer).Start()
		f.Run(gap)
	}
	t.Logf("%d messages of deltas, and %d marks", *deltas, *marks)
	f.Expect(*deltas < f.servers*f.allowed(budget.Deltas, lasts), "the servers were sent %d messages of deltas", *deltas)
	f.Expect(*marks < f.servers*f.allowed(budget.Exchange, lasts), "the servers showed %d marks", *marks)
}

func TestLargeFleetsRaisesAndRegistrationsShareEntries(t *testing.T) {
	const lasts = 3 * time.Second
	f := newFleet(t, shape{servers: 290, callsPerSecond: 1000, cores: 2, lanes: 1})
	before := f.Catalog().Applied.Revision
	f.Run(lasts)
	entries := int(f.Catalog().Applied.Revision - before)
	f.Expect(entries < f.allowed(budget.Entry, lasts), "routine raises took %d entries", entries)

	era := f.Catalog().Era
	f.blackOut(slices.Concat(f.Members, f.Servers))
	for began := f.Now(); f.Catalog().Era == era || f.live() < f.servers; f.Run(100 * sim.Milli) {
		f.Expect(f.Now()-began < sim.RecoveryLimit, "only %d servers have registered", f.live())
	}
	entriesOf := map[ids.Revision]bool{}
	for _, s := range f.Catalog().Servers {
		entriesOf[s.Revision] = true
	}
	f.Expect(len(entriesOf) < f.servers/3, "the registrations took %d entries", len(entriesOf))
}
