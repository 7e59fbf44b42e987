package test

import (
	"os"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// The newest member has lost its disk in a blackout. So it does not know the former member that the operator's list names.
func TestOverruleReachesAnEmptyMemberThoughTheListNamesAFormerOne(t *testing.T) {
	longTest(t)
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
			c := startCluster(t, cluster.Config{})
			must(c.Init(deadline(t, patience), 3, 6))
			list := c.StoreFlag()
			must(c.ReplaceMember(deadline(t, patience), c.Members()[0]))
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
			awaitLog(t, newest, "tso member overrule")

			if listsNewest {
				list += "," + newest.Address
			}
			eventually(t, "the empty member is told", func() bool { // A busy machine can make the command miss a member.
				_, _ = c.Run(deadline(t, patience), "member", "overrule", newest.Address, "--store", list)
				return strings.Contains(newest.Log(), "an operator overruled")
			})
			must(newest.WaitReady(deadline(t, patience)))
		})
	}
}
