package ticket

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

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
