package ticket

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

func TestRestartedMemberPassesItsOldTicketsOnlyIfNoProcessWasRevokedSince(t *testing.T) {
	now := time.Now()
	member := func(seed string, revoked ...ids.KeyID) *Keyring {
		r := NewKeyring(trust.Store, DefaultLife, new(trust.Revocations))
		r.SetSeed(func() []byte { return []byte(seed) })
		for _, key := range revoked {
			r.Revoke(now, []ids.RevokedKey{{Key: key, Until: now.Add(time.Hour).UnixMilli(), KnewSecrets: true}})
		}
		r.NoteCurrent(clock.Now().Add(time.Hour))
		return r
	}
	client := holding(assert.Must(member("own", 1).Issue(now, trust.Identity{Role: trust.Client, Key: 9, Expires: now.Add(time.Hour)})))
	for name, try := range map[string]struct {
		restarted *Keyring
		passes    bool
	}{
		"the same member":        {member("own", 1), true},
		"another member":         {member("other", 1), false},
		"after a new revocation": {member("own", 1, 2), false},
	} {
		verifier, passed := NewVerifier(try.restarted), false
		if check, session, err := verifier.Open(now, client.Seal(nil, EncodeCheck(1), true)); err == nil {
			answer, _, _ := client.Open(session.AnswerCheck(func() []byte { return nil }, check))
			_, passed, _ = ParseCheckAnswer(answer)
		}
		if passed != try.passes {
			t.Errorf("%s: passed = %t", name, passed)
		}
		if _, _, err := verifier.Open(now, client.Seal(nil, make([]byte, 100), true)); err == nil {
			t.Errorf("%s serves a request under a secret that it has lost", name)
		}
	}
}

func TestMemberWithAFastClockTellsClientsOfEveryRevokedKey(t *testing.T) {
	r := NewKeyring(trust.Store, DefaultLife, new(trust.Revocations))
	r.Revoke(time.Now(), []ids.RevokedKey{{Key: 7, Until: time.Now().Add(-time.Hour).UnixMilli(), KnewSecrets: true}})
	r.NoteCurrent(clock.Now())
	if standing := r.Check(); len(standing.Revoked) != 1 {
		t.Errorf("the answer to a check is %+v; want key 7 in it", standing)
	}
}

// The secrets that its holder has fetched are still in use.
func TestFullListKeepsAServerWhoseCertificateHasJustExpired(t *testing.T) {
	now := time.Now()
	keys := []ids.RevokedKey{RevocationOf(trust.Identity{Role: trust.Server, Key: 7, Expires: now.Add(-time.Minute)})}
	for key := range ids.KeyID(ids.KeptRevokedKeys) {
		keys = append(keys, ids.RevokedKey{Key: 100 + key, Until: now.Add(time.Hour).UnixMilli()})
	}
	var revoked trust.Revocations
	revoked.Add(now, keys)
	if !revoked.Has(7) {
		t.Error("the server's key was dropped")
	}
}

func TestLongestListOfRevokedKeysFitsInAnAnswer(t *testing.T) {
	longest := ids.RevokedKey{Key: math.MaxUint64, Until: time.Now().AddDate(7000, 0, 0).UnixMilli(), KnewSecrets: true}
	secret := Secret{ID: math.MaxUint64, Expires: time.Now(), Servers: make([]byte, keyBytes), Store: make([]byte, keyBytes)}
	answer, err := json.Marshal(Shared{
		Revoked: slices.Repeat([]ids.RevokedKey{longest}, ids.KeptRevokedKeys), Secrets: slices.Repeat([]Secret{secret}, maxSecrets),
	})
	if err != nil || len(answer) > maxAnswerBytes {
		t.Errorf("the answer has %d bytes: %v", len(answer), err)
	}
}
