package report

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
)

func TestStatusNamesEachZoneWhoseLossWouldStopTheStore(t *testing.T) {
	for _, c := range []struct{ members, servers, crowded string }{ // A letter is a zone, a dash none, and a capital is joining.
		{"aabbcc", "abc", ""}, {"aaabbc", "abc", "a"}, {"aaabbb", "", "ab"}, {"aabc", "abc", "a"}, {"abcd", "abc", ""},
		{"aaaa", "aa-", ""}, {"aaaa", "ab", "a"}, {"------", "abc", ""}, {"aabbccA", "abc", ""}, {"aabbc", "abc", ""},
	} {
		var status Status
		for i, zone := range strings.Split(c.members, "") {
			m := Member{Address: ids.Address(fmt.Sprint(i)), Zone: strings.Trim(strings.ToLower(zone), "-"), State: "voter"}
			if zone != strings.ToLower(zone) {
				m.State = "joining"
			}
			status.Store.Members = append(status.Store.Members, m)
		}
		for zone := range strings.SplitSeq(c.servers, "") {
			status.Servers = append(status.Servers, Server{Zone: strings.Trim(zone, "-")})
		}
		status.Diagnose()
		crowded := ""
		for _, problem := range status.Problems {
			if rest, found := strings.CutPrefix(problem, `Zone "`); found {
				crowded += rest[:1]
			}
		}
		if crowded != c.crowded {
			t.Errorf("%+v: the problems are %q", c, status.Problems)
		}
	}
}
