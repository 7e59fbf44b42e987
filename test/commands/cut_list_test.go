package commands

import (
	"fmt"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestSpacesInAFlagsListGiveACommandNoMoreToActOn(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	store := r.Store()
	for _, comma := range []string{", ", " , ", " ,"} {
		rig.Rejects(t, r.Cluster, fmt.Sprintf("member remove 127.0.0.1:1 --store %s,%s,%s", store[0], store[1], store[2]+comma+store[3]), "ends in a comma")
	}
	if members := r.StatusNow().Store.Members; len(members) != len(store) {
		t.Errorf("%d members of %d are left", len(members), len(store))
	}
}

func TestSpacesInATimestampMakeNoTenants(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	rig.Rejects(t, r.Cluster, "tenant create 4242 --above 471 723 298 100 114 688", "without spaces")
	r.Operate("tenant create 4242 723 298 --above 471 --must-be-new --force")
}
