package catalog

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/slowdown"
)

func TestSlowdownsAreInASnapshotFromTheirVersionOn(t *testing.T) {
	for v, want := range map[version.Cluster]int{version.Slowdowns - 1: 0, version.Slowdowns: 1} {
		s := smallAt(t, v)
		stall := slowdown.Record{Cause: slowdown.StoreStall, From: s.Time, Until: s.Time, Tenants: []ids.TenantID{1}}
		s.commit(Command{Slowdowns: []slowdown.Record{stall}})
		encode, _ := s.Freeze()
		stall.Cause = slowdown.OverLimit
		s.commit(Command{Slowdowns: []slowdown.Record{stall}})
		if got := assert.Must(Load(encode())).Slowdowns.All(); len(got) != want {
			t.Errorf("at version %d the snapshot has %s", v, show(got))
		}
	}
}

func TestAFloodOfCreationsAndDeletionsPushesOutNoOtherCommandOrMove(t *testing.T) {
	s := small(t)
	s.do(by("alice", 1, move(2, 1)))
	for i := range uint64(MaxEvents) {
		s.do(by("robot", 2*i+2, create(1, 1000)))
		s.do(by("robot", 2*i+3, remove(1000)))
	}
	for _, kind := range []EventKind{CommandEvent, MoveEvent} {
		list := s.History.ByKind[kind]
		if len(list) != MaxEvents || !slices.ContainsFunc(list, func(e *Event) bool { return e.By == "alice" }) || s.latest(kind).By != "robot" {
			t.Errorf("of %d %s events, the first is %s", len(list), EventKinds[kind], show(list[0]))
		}
	}
}
