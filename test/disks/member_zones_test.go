package disks

import (
	"regexp"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestStatusShowsTheMembersZonesAndWarnsOfACrowdedOne(t *testing.T) {
	r := rig.StartBare(t, cluster.Config{Members: 6, Zones: 3, Prepare: func(p *cluster.Process) {
		if p.Name == "store-2" {
			p.Args = append(p.Args, "--zone", " zone-1\r")
		}
	}})
	r.StatusSays(`Zone "zone-1" holds 3 of the store's 6 members`)
	row := regexp.MustCompile(regexp.QuoteMeta(r.Members()[2].Address) + ` +\w+ +zone-3`)
	rig.Eventually(t, "the list has a member's zone", func() bool { return row.MatchString(r.Operate("member list")) })
}
