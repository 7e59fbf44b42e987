package catalog

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// briefed is the view of one server, which is sent a brief of every two Local deltas.
type briefed struct {
	view.View
	unsent []*view.Delta
}

// briefedAgree demands that each server's view has every route, and all of the groups that it leads.
func (w *checker) briefedAgree(d *view.Delta) {
	for _, address := range []ids.Address{"s1", "s2"} {
		b := w.briefed[address]
		if b == nil {
			b = &briefed{View: view.New()}
			b.Follow(w.Whole())
			w.briefed[address] = b
			continue
		}
		if d == nil {
			continue
		}
		if d.Local() {
			b.unsent = append(b.unsent, d)
		}
		if d.Local() && len(b.unsent) < 2 {
			continue
		}
		if len(b.unsent) > 0 {
			brief := new(view.Delta)
			w.demand(codec.Decode(codec.Encode(view.Brief(b.unsent, address)), brief) == nil, "a brief cannot be read")
			w.demand(!brief.IsForAnother(address) && b.Follow(brief), "%s does not take its brief", address)
			b.unsent = nil
		}
		w.demand(d.Local() || b.Follow(d), "a delta does not follow the brief before it")
		w.demand(len(b.Groups) == len(w.Groups) && maps.Equal(maps.Collect(b.Owners.All()), maps.Collect(w.Owners.All())), "%s has other tenants", address)
		for id, want := range w.Groups {
			got := b.Groups[id]
			sameRoute := slices.Equal(got.Members, want.Members) && got.Primary == want.Primary && got.Epoch == want.Epoch && got.Promoted == want.Promoted
			sameLimits := got.Floor == want.Floor && got.Floor < got.Ceiling && got.Ceiling <= want.Ceiling && reflect.DeepEqual(got.Seal, want.Seal)
			w.demand(sameRoute && (sameLimits || want.Primary != address), "%s has %+v; want %+v", address, got, want)
		}
	}
}

func TestCreationTellsOtherServersLittleMoreThanTheTenant(t *testing.T) {
	for v, local := range map[version.Cluster]bool{version.Fourth: false, version.BriefDeltas: true} {
		s := smallAt(t, v)
		created := func(tenant ids.TenantID) *view.Delta {
			return s.commit(Command{Submit: &Submit{Operations: []Operation{create(2, tenant)}}}).Delta
		}
		run := []*view.Delta{created(100), created(101)}
		if run[0].Local() != local {
			t.Errorf("at version %d a creation is Local: %t", v, run[0].Local())
		}
		if other, own := view.Brief(run, "s1"), view.Brief(run, "s2"); len(other.Groups) > 0 || len(other.Owners) != 2 || len(own.Groups) == 0 {
			t.Errorf("the primary is told %s, and another server %s", show(own), show(other))
		}
	}
}

func TestSuccessorDropsASealWhoseEndItWasNotTold(t *testing.T) {
	s := small(t)
	s.ask(remove(6))
	followed := view.New()
	followed.Follow(s.Whole())
	followed.Follow(view.Brief([]*view.Delta{s.from("s2", Proposal{Fenced: s.Changed.Revision}).Delta}, "s1"))
	if followed.Groups[2].Seal.Revision == 0 {
		t.Fatal("the view has no stale seal, so nothing is tested")
	}
	followed.Follow(s.from("s2", Proposal{Leave: true}).Delta)
	if g := followed.Groups[2]; g.Primary != s.Groups[2].Primary || g.Seal.Revision != 0 {
		t.Errorf("after a failover the view has %+v", g)
	}
}

// A member knows only how far a server's view went a round trip ago. To wait for a brief that fits would cost another.
func TestViewTakesABriefOfWhichItHasTheBeginning(t *testing.T) {
	s := small(t)
	followed := view.New()
	followed.Follow(s.Whole())
	submit := func(op Operation) *view.Delta {
		return s.commit(Command{Submit: &Submit{Operations: []Operation{op}}}).Delta
	}
	run := []*view.Delta{submit(create(2, 100)), submit(remove(100)), s.from("s2", Proposal{Fenced: s.Changed.Revision}).Delta}
	if followed.Follow(view.Brief(run[1:], "s2")) {
		t.Fatal("the view skipped a delta")
	}
	followed.Follow(run[0])
	if !followed.Follow(view.Brief(run, "s2")) || followed.Owners.Of(100) != 0 || followed.Groups[2].Seal.Revision != 0 {
		t.Errorf("the view is at %v; want %v, without the tenant", followed.Changed, s.Changed)
	}
	if followed.Follow(view.Brief(run[:2], "s2")) || followed.Follow(view.Brief(run, "s2")) {
		t.Error("the view went back, or took a brief twice")
	}
}
