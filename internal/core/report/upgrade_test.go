package report

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/version"
)

func TestAnUpgradeIsAProblemUntilItIsFinalizedOrRolledBack(t *testing.T) {
	for name, c := range map[string]struct {
		cluster, member, server version.Cluster
		want                    string
	}{
		"not begun": {4, 4, 4, ""},
		"half done": {4, 5, 4, "at version 4, and lacks the fixes of version 5. Start server from the newer build"},
		"all new":   {4, 5, 5, "at version 4, and lacks the fixes of version 5. Run `tso upgrade finalize`"},
		"finalized": {5, 5, 5, ""},
	} {
		r := Status{
			Store:   Store{ClusterVersion: c.cluster, Members: []Member{{Address: "member", Voter: true, Build: version.Build{Newest: c.member}}}},
			Servers: []Server{{Address: "server", Alive: true, Build: version.Build{Newest: c.server}}},
		}
		said := strings.Join(r.problems(), "\n")
		if strings.Contains(said, "not finalized") != (c.want != "") || !strings.Contains(said, c.want) {
			t.Errorf("%s: the problems are\n%s\nwant %q", name, said, c.want)
		}
	}
}
