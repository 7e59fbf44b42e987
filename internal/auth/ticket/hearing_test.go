package ticket

import (
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
)

// In these tests an address is one letter. The key of the member at an address is that letter in lower case, and a thief's
// is the same in upper case.

func addressesOf(letters string) (addresses []ids.Address) {
	for _, letter := range strings.ToLower(letters) {
		addresses = append(addresses, ids.Address(letter))
	}
	return addresses
}

// stated parses "KEY:MEMBERS:REVOKED".
func stated(text string) *statement {
	parts := strings.Split(text, ":")
	at := addressesOf(parts[0])[0]
	s := &statement{path: Path{At: at}, from: trust.Identity{Role: trust.Store, Name: string(at), Key: ids.KeyID(text[0])}}
	s.shared.Members = addressesOf(parts[1])
	for _, key := range parts[2] {
		s.shared.Revoked = append(s.shared.Revoked, ids.RevokedKey{Key: ids.KeyID(key), Until: math.MaxInt64, KnewSecrets: true})
	}
	return s
}

func starting(self, addresses string, waited time.Duration) *Keyring {
	role := trust.Server
	if self != "" {
		role = trust.Store
	}
	r := NewKeyring(role, DefaultLife, new(trust.Revocations))
	r.HearMembersOut(ids.Address(self))
	r.Weigh(time.Now(), addressesOf(addresses), waited)
	return r
}

func TestStartingProcessBelievesOnlyAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		self, addresses string
		waited          time.Duration
		heard           string // The process must believe nobody until the last of these.
	}{
		"a thief accuses everyone":             {"", "abcd", 0, "A:abcd:bcd b:abcd:A c:abcd:A d:abcd:A"},
		"a thief says that it is the store":    {"", "abcd", time.Hour, "A:a: b:abcd:A c:abcd:A d:abcd:A"},
		"a thief has the only address":         {"", "a", time.Hour, "A:a: b:abcd:A c:abcd:A d:abcd:A"},
		"a thief and a member that lags":       {"", "abcdef", time.Hour, "A:ab:cdef b:abcdef: c:abcdef:A d:abcdef:A e:abcdef:A"},
		"a thief and an empty disk":            {"", "abcd", time.Hour, "A:ab: b:abcd: c:abcd:A d:abcd:A"},
		"a member with an empty disk":          {"b", "abcd", time.Hour, "A:ab:cd c:abcd:A d:abcd:A"},
		"most addresses are gone":              {"", "abcd", Patience, "d:defg:A e:defg:A f:defg:A"},
		"two keys race the listed members":     {"", "abcd", 0, "A:ax:bcd X:ax:bcd b:abcd:AX c:abcd:AX d:abcd:AX"},
		"two keys call, and a member disputes": {"", "abcd", time.Hour, "b:abcd:AXY X:xy:b Y:xy:b c:abcd:AXY d:abcd:AXY"},
	} {
		r := starting(test.self, test.addresses, test.waited)
		for _, text := range strings.Fields(test.heard) {
			if r.Informed() || len(r.revoked.List()) > 0 {
				t.Errorf("%s: somebody was believed before %s", name, text)
			}
			r.learn(time.Now(), stated(text))
		}
		if !r.Informed() || !r.revoked.Has('A') || r.revoked.Has('b') || r.revoked.Has('c') || r.revoked.Has('d') {
			t.Errorf("%s: informed: %t; refuses %v", name, r.Informed(), r.revoked.List())
		}
	}
}

func TestStartingProcessSeeksTheMembersThatOthersNameAtEachOnesIPInTurn(t *testing.T) {
	r, honest, thief := starting("", "ab", 0), stated("b:abcd:A"), stated("A:abcd:")
	honest.shared.IPs = map[ids.Address]netip.Addr{"c": netip.MustParseAddr("10.0.0.1")}
	thief.shared.IPs = map[ids.Address]netip.Addr{"c": netip.MustParseAddr("10.6.6.6")}
	r.learn(time.Now(), honest)
	r.learn(time.Now(), thief)
	for turn, want := range []netip.Addr{{}, honest.shared.IPs["c"], thief.shared.IPs["c"], honest.shared.IPs["c"]} {
		if got := r.Weigh(time.Now(), addressesOf("ab"), time.Duration(turn)*hintTurn); len(got) != 2 || got["c"] != want {
			t.Errorf("in turn %d it seeks %v", turn, got)
		}
	}
}

// While it lasts, this looks the same as one honest member against a thief with the authority's key.
func TestThiefAtTheLastKnownAddressDisputesNothingOnceItHasLeft(t *testing.T) {
	r, thief := starting("", "abcd", Patience), stated("A:abcd:efgh")
	for _, s := range []*statement{thief, stated("e:efgh:A"), stated("f:efgh:A"), stated("g:efgh:A")} {
		r.learn(time.Now(), s)
	}
	r.withdraw(thief)
	r.Weigh(time.Now(), addressesOf("abcd"), Patience)
	if !r.Informed() || r.revoked.Has('e') {
		t.Errorf("informed: %t; refuses %v", r.Informed(), r.revoked.List())
	}
}

func relayed(via ids.Address, text string) *statement {
	s := stated(text)
	s.path.Via = via
	return s
}

// Member d is down, and the link from a to b is cut.
func TestStartingMemberTakesPartThoughItReachesItsMajorityOnlyByADetour(t *testing.T) {
	r := starting("a", "abcd", time.Hour)
	r.learn(time.Now(), stated("c:abcd:"))
	if paths := r.Relays(time.Hour); r.Informed() || !slices.Equal(paths, []Path{{"b", "c"}, {"d", "c"}}) {
		t.Errorf("informed: %t; it tries %v", r.Informed(), paths)
	}
	r.learn(time.Now(), relayed("c", "b:abcd:"))
	if !r.Informed() || r.Relays(time.Hour) != nil {
		t.Errorf("informed: %t; it tries %v", r.Informed(), r.Relays(time.Hour))
	}
}

// The thief has the address of b, and the old keys of b, c and d.
func TestThiefThatRelaysToItselfGainsNoAddressAndSilencesNobody(t *testing.T) {
	r := starting("a", "abcd", 0)
	for _, s := range []*statement{stated("B:abcd:cd"), relayed("b", "C:abcd:cd"), stated("c:abcd:BCD"), relayed("b", "C:abcd:cd"), relayed("b", "D:abcd:cd")} {
		r.learn(time.Now(), s)
	}
	r.Weigh(time.Now(), addressesOf("abcd"), time.Hour)
	if r.Informed() {
		t.Fatal("the thief was believed")
	}
	r.learn(time.Now(), stated("d:abcd:BCD"))
	if !r.Informed() || !r.revoked.Has('B') || r.revoked.Has('c') {
		t.Errorf("informed: %t; refuses %v", r.Informed(), r.revoked.List())
	}
}
