package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func TestChangeOfMembersSaysWhatItDoes(t *testing.T) {
	const confirmed, unconfirmed = true, false
	for name, c := range map[string]struct {
		plan                func(memberChange) ([]*tsov1.ChangeRequest, string, error)
		known               bool
		members, args, want string
	}{
		"a removal with no leader":              {planRemoval, unconfirmed, "a b c d", "a", "a vacant seat"},
		"a replacement with no word of members": {planReplacement, unconfirmed, "", "a e", "If it was one, stop it"},
		"a replacement that is resumed":         {planReplacement, confirmed, "b c d", "a e", "added e"},
		"a replacement that is repeated":        {planReplacement, confirmed, "b c d e", "a e", "If an earlier command removed it, stop it and destroy"},
	} {
		var said string
		change := memberChange{admin.MemberChange{Addresses: strings.Fields(c.args), Known: c.known}, func(text string) { said += text }}
		for address := range strings.FieldsSeq(c.members) {
			change.Members = append(change.Members, report.Member{Address: ids.Address(address), State: "voter"})
		}
		_, effect, err := c.plan(change)
		said += fmt.Sprintln(effect, err)
		if !strings.Contains(said, c.want) {
			t.Errorf("%s says %q; want %q", name, said, c.want)
		}
	}
}

func TestMembersMayBeListedAsInPeers(t *testing.T) {
	for _, args := range [][]string{{"a:1,b:1"}, {"a:1,", "b:1"}, {" a:1", "b:1\n"}, {"a:1, b:1"}} {
		if got := strings.Join(assert.Must(address.ParseList(address.NoPort, args...)), "|"); got != "a:1|b:1" {
			t.Errorf("%q is read as %q", args, got)
		}
	}
}

func TestReplacementIsSentInAFormThatNoLeaderMistakes(t *testing.T) {
	for name, c := range map[string]struct {
		cluster, builds version.Cluster
		args, want      string
	}{
		"release 0.1.0 may return":           {version.InheritedPin, version.Newest, "a e", "replace_member"},
		"release 0.2.0 lacks that form":      {version.InheritedPin, version.Third, "a e", "lacks this command"},
		"release 0.2.0 has been finalized":   {version.Third, version.Third, "a e", "remove_member"},
		"it would take a member as newcomer": {version.Third, version.Third, "a b", "nothing was replaced: b is a member already"},
		"it would take a mistyped member":    {version.Third, version.Third, "x e", "nothing was replaced: x is not among"},
	} {
		change := admin.MemberChange{Addresses: strings.Fields(c.args), Store: report.Store{ClusterVersion: c.cluster}}
		for _, address := range []ids.Address{"a", "b", "c", "d"} {
			change.Members = append(change.Members, report.Member{Address: address, State: "voter", Reachable: true, Build: version.Build{Newest: c.builds}})
		}
		if said := fmt.Sprintln(change.Replacement()); !strings.Contains(said, c.want) {
			t.Errorf("%s: got %q; want %q", name, said, c.want)
		}
	}
}
