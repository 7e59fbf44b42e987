package view

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/owners"
)

func creation(revision ids.Revision, first ids.TenantID) Delta {
	d := Delta{Previous: ids.Position{Revision: revision - 1}, Position: ids.Position{Revision: revision}, Owners: []Owned{{Group: 1}}}
	for i := range ids.TenantID(minPrepared) {
		d.Owners[0].Tenants = append(d.Owners[0].Tenants, first+i)
	}
	return d
}

func TestViewTakesPreparedOwnersOnlyIfTheyComeFromItsOwn(t *testing.T) {
	for _, stale := range []bool{false, true} {
		v := New()
		v.Changed, v.Owners = ids.Position{Revision: 1}, owners.RoundRobin(1000, 1)
		deltas, ahead := []Delta{creation(2, 2000), creation(3, 3000)}, View{Changed: v.Changed, Owners: v.Owners}
		ahead.PrepareOwners(deltas)
		if stale {
			v.Owners = owners.RoundRobin(1001, 1)
		}
		want := v.Owners.Len() + 2*minPrepared
		if !v.Follow(&deltas[0]) || !v.Follow(&deltas[1]) || v.Owners.Len() != want || v.Owners.Is(ahead.Owners) == stale {
			t.Errorf("stale %t: the view has %d tenants of %d, and the prepared table: %t", stale, v.Owners.Len(), want, v.Owners.Is(ahead.Owners))
		}
	}
}
