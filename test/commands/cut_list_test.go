package commands

import (
	"fmt"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestSpacesInAFlagsListGiveACommandNoMoreToActOn(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	store := r.Store()
	rig.Rejects(t, r.Cluster, fmt.Sprintf("member remove 127.0.0.1:1 --store %s,%s,%s, %s", store[0], store[1], store[2], store[3]), "ends in a comma")
	if members := r.StatusNow().Store.Members; len(members) != len(store) {
		t.Errorf("%d members of %d are left", len(members), len(store))
	}
}
