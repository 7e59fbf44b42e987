package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// BenchmarkFailover times each step that the tenants of a dead server wait for, if it led a sixth of 66,000 groups.
func BenchmarkFailover(b *testing.B) {
	s := formed(b, "a", "b", "c", "a", "b", "c")
	s.apply = s.Apply
	s.do(Operation{Kind: Init, Initial: Initial{Groups: 66_000, Tenants: 66_000}})
	dead := &Dismissal{Incarnations: []ids.Incarnation{s.ServersWhere(nil)[0].Incarnation}}
	next := func(c *Catalog, command Command) *view.Delta {
		command.Time = c.Time
		return c.Apply(ids.Position{Term: c.Applied.Term, Revision: c.Applied.Revision + 1}, &command).Delta
	}
	next(s.Catalog, Command{Dismissing: dead})
	delta := next(s.Clone(), Command{Dismissed: dead})
	b.Run("name successors", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			c := s.Clone()
			b.StartTimer()
			next(c, Command{Dismissed: dead})
		}
	})
	b.Run("encode the delta", func(b *testing.B) {
		for b.Loop() {
			codec.Encode(delta)
		}
	})
	b.Run("decode the delta", func(b *testing.B) {
		for encoded := codec.Encode(delta); b.Loop(); {
			assert.That(codec.Decode(encoded, new(view.Delta)) == nil, "a delta cannot be read")
		}
	})
}
