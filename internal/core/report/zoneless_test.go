package report

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestStatusWarnsOfServersWithNoZone(t *testing.T) {
	for _, c := range []struct { // A letter is a zone, and a dash none.
		members, servers, problem string
		warning                   bool
	}{
		{"abcd", "abc", "", false}, {"----", "abc", "", false}, {"----", "", "", false}, {"----", "---", "", true},
		{"----", "a-c", "No zone: server s1,", false}, {"abcd", "-", "No zone: server s0,", false},
	} {
		var status Status
		for _, zone := range c.members {
			status.Store.Members = append(status.Store.Members, Member{Zone: strings.Trim(string(zone), "-"), State: "voter"})
		}
		for i, zone := range c.servers {
			status.Servers = append(status.Servers, Server{Address: ids.Address(fmt.Sprint("s", i)), Alive: true, Zone: strings.Trim(string(zone), "-")})
		}
		status.Diagnose()
		problems, text := strings.Join(status.Problems, "\n"), status.Text(false)
		if !strings.Contains(problems, c.problem) || strings.Contains(problems, "No zone") != (c.problem != "") ||
			strings.Contains(text, "no server has a zone") != c.warning {
			t.Errorf("%+v: the status is\n%s", c, text)
		}
	}
}
