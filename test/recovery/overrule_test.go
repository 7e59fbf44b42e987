package recovery

import (
	"os"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// The newest member has lost its disk in a blackout. So it does not know the former member that the operator's list names.
func TestOverruleReachesAnEmptyMemberThoughTheListNamesAFormerOne(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	for name, listsNewest := range map[string]bool{"the old list": false, "all five": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			c := rig.StartCluster(t, cluster.Config{})
			must(c.Init(rig.Deadline(t, rig.Patience), 3, 6))
			list := c.StoreFlag()
			must(c.ReplaceMember(rig.Deadline(t, rig.Patience), c.Members()[0]))
			members := c.Members()
			for _, p := range members {
				p.Kill()
			}
			newest := members[3]
			if strings.Contains(list+",", newest.Address+",") {
				t.Fatalf("%v is not the newest member", newest)
			}
			must(os.RemoveAll(newest.DataDir))
			for _, p := range []*cluster.Process{members[0], members[1], newest} {
				must(p.Start())
			}
			rig.AwaitLog(t, newest, "tso member overrule")

			if listsNewest {
				list += "," + newest.Address
			}
			rig.Eventually(t, "the empty member is told", func() bool { // A busy machine can make the command miss a member.
				_, _ = c.Run(rig.Deadline(t, rig.Patience), "member", "overrule", newest.Address, "--store", list)
				return strings.Contains(newest.Log(), "an operator overruled")
			})
			must(newest.WaitReady(rig.Deadline(t, rig.Patience)))
		})
	}
}
