package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// eventful returns a catalog with an offset, a deleted tenant, a merge, a dead server, and transfers sealed and queued.
func eventful(t testing.TB) *fixture {
	s := small(t)
	s.do(Operation{Kind: Delete, Tenants: []ids.TenantID{9}})
	s.do(merge(3, 4))
	s.kill("s4")
	s.ask(move(2, 1), split(1, 5), advance(3, dawn+hour), advance(2, dawn))
	return s
}

func FuzzLoad(f *testing.F) {
	f.Add(New().Snapshot())
	f.Add(eventful(f).Snapshot())
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := Load(data)
		if err != nil {
			return
		}
		if err := c.Verify(); err != nil {
			t.Fatalf("loaded a catalog that breaks a rule: %v", err)
		}
		if _, err := Load(c.Snapshot()); err != nil {
			t.Fatalf("loaded a catalog whose own snapshot does not load: %v", err)
		}
	})
}

func FuzzApply(f *testing.F) {
	a := &adversary{fixture: eventful(f), Rand: rand.New(rand.NewPCG(1, 0))}
	for range 60 {
		f.Add(codec.Encode(a.command()), false)
	}
	f.Add(codec.Encode(Command{Restart: &Restart{}}), true)
	snapshot := a.Snapshot()
	f.Fuzz(func(t *testing.T, data []byte, newEra bool) {
		var cmd Command
		if codec.Decode(data, &cmd) != nil {
			return
		}
		s := &fixture{t: t, now: max(cmd.Time, dawn), term: 1, outcomes: map[RequestID][]Outcome{}}
		if newEra {
			s.term = ids.Era(1).FirstTerm()
		}
		s.Catalog, _ = Load(snapshot)
		s.commit(cmd)
		s.settle()
	})
}

func FuzzFollow(f *testing.F) {
	whole := codec.Encode(eventful(f).Whole())
	f.Add(whole)
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, next view.Delta
		if codec.Decode(whole, &first) != nil || codec.Decode(data, &next) != nil {
			return
		}
		v := view.New()
		v.Follow(&first)
		next.Previous = v.Changed
		if v.Follow(&next) && v.Changed != next.Position {
			t.Fatalf("followed a delta to %v, but the view is at %v", next.Position, v.Changed)
		}
	})
}
