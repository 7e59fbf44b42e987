package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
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
