package shed

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// overloaded is a reader whose queue never empties.
type overloaded struct {
	Shedder
	now clock.Instant
}

// read passes one interval, in which one sender asks so often for each of so many tenants. It returns how many requests were served.
func (o *overloaded) read(sender uint64, tenants, each int) (served int) {
	o.now = o.now.Add(interval)
	o.NoteRead(o.now, true)
	for i := range tenants * each {
		if o.AdmitFrom(sender, ids.TenantID(1+i%tenants)) {
			served++
		}
	}
	return served
}

func TestFloodOverManyTenantsIsShedAndTheirOtherClientsAreServed(t *testing.T) {
	const tenants, flood, neighbour = 1000, 1, 2
	var o overloaded
	for range 100 {
		o.read(flood, tenants, 1)
	}
	if served := o.read(flood, tenants, 1); served > tenants/5 {
		t.Errorf("%d of the flood's %d requests were served", served, tenants)
	}
	for tenant := range ids.TenantID(10) {
		if !o.AdmitFrom(neighbour, 1+tenant) {
			t.Errorf("another client's request for tenant %d was shed", 1+tenant)
		}
	}
}

func TestSenderWithOneFloodingTenantHasItsOthersServed(t *testing.T) {
	var o overloaded
	for range 100 {
		o.read(1, 1, 1000)
	}
	if o.AdmitFrom(1, 1) || !o.AdmitFrom(1, 2) {
		t.Error("want tenant 1 shed, and tenant 2 served")
	}
}

// A forwarded request is quick to take in, and costs most of its work later. So a reader first takes in far more than it can keep up.
func TestBurstThatWasCheapToReadDoesNotPassForCapacity(t *testing.T) {
	var o overloaded
	o.read(1, 1, 1)
	o.read(1, 1, 3000)
	for range 100 {
		o.read(1, 1, 1000)
	}
	if served := o.read(1, 1, 1000); served > 200 {
		t.Errorf("%d of 1,000 requests are served, though the queue has stood for half a second", served)
	}
}
