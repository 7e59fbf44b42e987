package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
)

// BenchmarkSteps times what holds up a member or a server that has 10 million tenants in 20,000 groups.
func BenchmarkSteps(b *testing.B) {
	layout := Operation{Kind: Init, Initial: Initial{Groups: 20_000, Tenants: 10_000_000}}
	fresh := func() *fixture {
		s := formed(b, slices.Repeat([]string{"a", "b", "c"}, 20)...)
		s.apply = s.Apply
		return s
	}
	b.Run("init", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			s := fresh()
			b.StartTimer()
			s.ask(layout)
		}
	})
	s, last := fresh(), ids.TenantID(0)
	s.do(layout)
	b.Run("create and delete", func(b *testing.B) {
		for b.Loop() {
			last++
			primary := s.GroupOf(last).Primary
			for _, op := range []Operation{create(0, 1<<40+last), remove(last)} {
				op.ID, op.Basis, op.Event = s.drawn, new(s.Applied), &Event{}
				s.ask(op)
			}
			s.confirm(primary)
		}
	})
	b.Run("bounds", func(b *testing.B) {
		for b.Loop() {
			s.Bounds()
		}
	})
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			s.Freeze()
		}
	})
	b.Run("first view", func(b *testing.B) {
		for whole := s.Whole(); b.Loop(); {
			view := view.New()
			view.Follow(whole)
		}
	})
}

// BenchmarkDeletions times the uses of a full list of deletions.
func BenchmarkDeletions(b *testing.B) {
	s, next := small(b), ids.TenantID(1000)
	record := func(n int) {
		s.keepPast(span(next, n), dawn)
		next += ids.TenantID(n)
	}
	record(maxDeletions)
	snapshot := s.Snapshot()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"look for a stranger", func() { s.AbsenceOf([]ids.TenantID{500}) }},
		{"record one", func() { record(1) }},
		{"record the most", func() { record(MaxCommandTenants) }},
		{"clone", func() { s.Clone() }},
		{"load", func() { assert.Must(Load(snapshot)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}
