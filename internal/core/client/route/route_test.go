package route

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

type server ids.Address

func (s server) Address() ids.Address { return ids.Address(s) }

func find(address ids.Address) server { return server(address) }

func report(revision ids.Revision, members ...ids.Address) wire.Route {
	return wire.Route{Group: 1, Seen: ids.Position{Revision: revision}, Members: members}
}

func TestOnlyALaterReportChangesARouteEvenIfItWasForgotten(t *testing.T) {
	var r Route[server]
	r.Learn(report(10, "a", "b"), find)
	if r.Learn(report(9, "old"), find) || r.Learn(report(10, "other"), find) || r.Learn(report(11), find) || r.Primary() != "a" {
		t.Errorf("the route is %+v", r)
	}
	r.Forget()
	if r.Learn(report(10, "a", "b"), find) || r.Primary() != "" {
		t.Errorf("the forgotten route is back: %+v", r)
	}
	if !r.Learn(report(11, "b"), find) || r.Primary() != "b" {
		t.Errorf("after a later report, the route is %+v", r)
	}
}

func TestRouteRemembersTheLastServersToLeaveIt(t *testing.T) {
	var r Route[server]
	for i, primary := range []ids.Address{"a", "b", "c", "d", "e"} {
		r.Learn(report(ids.Revision(1+i), primary, "stays"), find)
	}
	if !slices.Equal(r.Former, []server{"b", "c", "d"}) {
		t.Errorf("the former members are %v", r.Former)
	}
}

func TestStandbysTakeTurnsFromTheOneThatLastServed(t *testing.T) {
	var r Route[server]
	r.Learn(report(1, "a", "b", "c"), find)
	r.Prefer("c")
	r.Prefer("a")
	first := r.Standby()
	r.Turn++
	if first != "c" || r.Standby() != "b" {
		t.Errorf("asked %s and then %s", first, r.Standby())
	}
}

func TestStoreContradictsARouteByAnEarlierPositionOrOtherServers(t *testing.T) {
	var r Route[server]
	r.Learn(report(10, "a"), find)
	for _, c := range []struct {
		answer   wire.Route
		followed ids.Revision
		want     bool
	}{
		{report(9, "a"), 10, true}, {report(10, "b"), 10, true},
		{report(10, "a"), 10, false}, {report(11, "b"), 10, false}, {report(9, "b"), 8, false},
	} {
		if got := r.ContradictedBy(c.answer, ids.Position{Revision: c.followed}); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
