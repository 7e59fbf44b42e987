package pd

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/convert"
)

func TestOnlyARunOfLookupsMovesAClient(t *testing.T) {
	type lookup struct {
		atMS    int64
		servers string // One letter each.
		want    ids.Address
	}
	for name, lookups := range map[string][]lookup{
		"a client that is served":   {{0, "abc", "a"}, {5, "abc", "a"}, {60_000, "abc", "a"}, {120_000, "abc", "a"}},
		"a hidden primary":          {{0, "abc", "a"}, {20_000, "abc", "a"}, {23_000, "abc", "b"}, {23_005, "abc", "b"}, {60_000, "abc", "b"}},
		"attempts that fail fast":   {{0, "abc", "a"}, {1000, "abc", "a"}, {2000, "abc", "a"}, {3000, "abc", "b"}},
		"only the primary in reach": {{0, "abc", "a"}, {3000, "abc", "b"}, {6000, "abc", "c"}, {9000, "abc", "a"}},
		"a new primary":             {{0, "abc", "a"}, {3000, "abc", "b"}, {60_000, "cab", "c"}},
		"a standby falls silent":    {{0, "abc", "a"}, {3000, "abc", "b"}, {60_000, "ab", "b"}, {120_000, "ac", "c"}},
		"a standby comes and goes":  {{0, "abc", "a"}, {3000, "abc", "b"}, {6000, "ac", "c"}, {9000, "abc", "a"}},
		"a primary comes and goes":  {{0, "abc", "a"}, {3000, "bc", "b"}, {6000, "abc", "c"}},
		"a dead primary returns":    {{0, "abc", "a"}, {3000, "bc", "b"}, {60_000, "abc", "a"}},
	} {
		var a Assignment
		for _, l := range lookups {
			if got := a.lookUp(time.UnixMilli(l.atMS), convert.Strings[ids.Address](strings.Split(l.servers, ""))); got != l.want {
				t.Errorf("%s: the lookup at %d ms named %s; want %s", name, l.atMS, got, l.want)
			}
		}
	}
}
