package witness

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/trail"
	"github.com/ledgerline/tso/internal/core/view"
)

const now = clock.Instant(time.Hour)

func at(revision ids.Revision) ids.Position { return ids.Position{Term: 1, Revision: revision} }

func storeOf(cluster ids.ClusterID) Store {
	return Store{Self: "a", Cluster: cluster, Latest: new(view.Membership), Catalog: catalog.New()}
}

func addresses(witnesses []Witness) (found []ids.Address) {
	for _, w := range witnesses {
		found = append(found, w.Address)
	}
	return found
}

func TestServerThatRemembersAClusterKeepsEmptyDisksFromFormingUntilItFallsSilent(t *testing.T) {
	e := New()
	e.Hear(now, "s", Testimony{Cluster: 7, Membership: view.Membership{Updated: at(5)}}, 0)
	for _, test := range []struct {
		silence time.Duration
		want    int
	}{{Memory - 1, 1}, {Memory, 0}} {
		e.Expire(now.Add(test.silence), false)
		if got := e.Against(now, at(1), storeOf(0), nil, nil); len(got) != test.want {
			t.Errorf("after %v of silence, the witnesses are %v", test.silence, got)
		}
	}
}

func TestWhoeverSawALaterEntryStandsAgainstALogUnlessOverruled(t *testing.T) {
	e := New()
	members, servers := []Sighting{{"c", at(11)}, {"b", at(10)}}, []Sighting{{"s", at(12)}, {"s", at(13)}}
	against := func(when clock.Instant) []ids.Address {
		return addresses(e.Against(when, at(10), storeOf(7), members, servers))
	}
	e.Overrule(now, []ids.Address{"s"})
	if got := against(now); !slices.Equal(got, []ids.Address{"c"}) {
		t.Errorf("with the server overruled, the witnesses are %v", got)
	}
	if got := against(now.Add(OverruleTime)); !slices.Equal(got, []ids.Address{"c", "s"}) {
		t.Errorf("once that has worn off, the witnesses are %v", got)
	}
}

func TestOneWitnessIsCheckedOnlyNowAndThenAndOnlyForTheOwnCluster(t *testing.T) {
	e := New()
	hear := func(when clock.Instant, from ids.Address, cluster ids.ClusterID) bool {
		return e.Hear(when, from, Testimony{Cluster: cluster}, 7)
	}
	got := []bool{hear(now, "s", 7), hear(now, "s", 7), hear(now, "t", 7), hear(now, "u", 8), hear(now.Add(checkInterval), "s", 7)}
	if want := []bool{true, false, true, false, true}; !slices.Equal(got, want) {
		t.Errorf("the checks were %v; want %v", got, want)
	}
}

// A mark alone may show only that this member lags.
func TestMarkHaltsTheStoreOnlyOnceItsEntryIsKnownToBeLost(t *testing.T) {
	e, s := New(), storeOf(7)
	mark := trail.Mark{Position: at(20), Command: trail.Step{Revision: 15, Digest: 1}}
	e.NoteMark(now, "s", mark)
	if e.Halts(s.Catalog) || len(e.Against(now, at(10), s, nil, nil)) != 1 {
		t.Fatal("a mark halted the store, or did not stand against a restart that lacks its command")
	}
	e.NoteLoss(now, msg.Loss{Witness: "s", Mark: mark})
	e.NoteMark(now, "s", trail.Mark{Position: at(2)})
	e.Expire(now.Add(time.Hour), true)
	if loss := e.Loss(s.Catalog); !e.Halts(s.Catalog) || loss.Mark != mark {
		t.Fatalf("a loss was forgotten, or replaced by %+v", loss)
	}
	e.Overrule(now, []ids.Address{"s"})
	if got := e.Against(now, at(10), s, nil, nil); len(got) > 0 {
		t.Errorf("the operator has accepted the loss, and the restart waits on %v", got)
	}
}

func TestOneSuccessorIsNotBelieved(t *testing.T) {
	e, c := New(), catalog.New()
	for _, call := range []Succession{{From: "x", Replaced: 7}, {From: "x", Replaced: 7}, {From: "y", Replaced: 8}} {
		call.Successor = 9
		e.Supersede(now, call, 7, c)
	}
	if got := e.ReplacedBy(); got != "" {
		t.Fatalf("one caller showed that cluster %s has replaced this one", got)
	}
	e.Supersede(now, Succession{From: "y", Replaced: 7, Successor: 9}, 7, c)
	if got := e.ReplacedBy(); got != ids.ClusterID(9).Hex() {
		t.Errorf("two callers showed that cluster %q has replaced this one", got)
	}
}

func TestOnlyALaterRestoreReplacesARestoredCluster(t *testing.T) {
	const old, own, sibling, predecessor = 1, 2, 3, 4
	for name, test := range map[string]struct {
		call        Succession
		drill, want bool
	}{
		"a later restore":                  {call: Succession{Replaced: old, Successor: sibling, Stopped: 150, Restored: 170}, want: true},
		"a later restore, beside a drill":  {call: Succession{Replaced: old, Successor: sibling, Stopped: 150, Restored: 170}, drill: true},
		"an earlier one with a typed time": {call: Succession{Replaced: old, Successor: sibling, Stopped: 900, Restored: 70}},
		"its own predecessor":              {call: Succession{Replaced: own, Successor: predecessor, Stopped: 50, Restored: 70}},
		"a predecessor restored since":     {call: Succession{Replaced: own, Successor: predecessor, Stopped: 150, Restored: 170}, want: true},
	} {
		c := catalog.New()
		c.Horizon.RestoredAt, c.RestoredFrom.Cluster, c.Predecessors = 100, old, []catalog.Predecessor{{Cluster: predecessor}}
		if !test.drill {
			c.RestoredFrom.At = at(5)
		}
		if got := test.call.replaces(own, c); got != test.want {
			t.Errorf("%s: replaces = %t", name, got)
		}
	}
}
