package revocation

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"math/big"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/test/rig"
)

// The operator replaces a member's files and revokes its old key, with no restart, as docs/security.md allows. A secret's ID is
// in every datagram. With its Store part, the thief could answer any client as the store.
func TestRevokedKeyOfAMemberYieldsNoLaterSecret(t *testing.T) {
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, rig.Secure), T: t}
	member := rig.Without(r.Members(), r.Leader())[0]
	key, witness := r.Steal(rig.CertificatesOf(member)), r.Steal(rig.CertificatesOf(r.Leader()))
	before := r.Secrets(witness)
	assert.Must(r.Certify(trust.Identity{Role: trust.Store, Name: member.Address}))
	time.Sleep(2 * time.Second)
	r.Operate("cert revoke %s", rig.CertificateIn(key.Dir()))

	derive := func(secret []byte, from uint64) []byte {
		mac := hmac.New(sha256.New, secret)
		mac.Write(new(big.Int).SetUint64(from).FillBytes(make([]byte, 8)))
		return mac.Sum(nil)
	}
	seed, revoked := key.Seed(), assert.Must(key.Self()).Key
	var secrets []ticket.Secret
	rig.Eventually(t, "the member has a new secret", func() bool {
		told, conn := rig.OpenLink(witness, member.Address)
		if conn != nil {
			conn.Close()
		}
		secrets = slices.DeleteFunc(told, func(s ticket.Secret) bool {
			return slices.ContainsFunc(before, func(old ticket.Secret) bool { return old.ID == s.ID })
		})
		return len(secrets) > 0
	})
	for _, s := range secrets {
		if bytes.Equal(s.Store, derive(derive(seed, uint64(revoked)), uint64(s.ID))) {
			t.Error("the revoked key yields the store's part of a secret that was made after the revocation")
		}
	}

	// The thief also reads the member's disk, and knows the list of revoked keys.
	var file []byte
	opensWith := func(seed []byte) bool {
		keyring := ticket.NewKeyring(trust.Store, ticket.DefaultLife, new(trust.Revocations))
		keyring.SetSeed(func() []byte { return seed })
		keyring.Revoke(time.Now(), []ids.RevokedKey{{Key: revoked, Until: time.Now().Add(time.Hour).UnixMilli(), KnewSecrets: true}})
		r.Must(keyring.SetSaved(slices.Clone(file)))
		keyring.Restore(time.Now())
		return len(assert.Must(keyring.Share(trust.Identity{})).Secrets) > 0
	}
	newSeed := r.Steal(rig.CertificatesOf(member)).Seed()
	rig.Eventually(t, "the member has saved the new secret under its new key", func() bool {
		file, _ = os.ReadFile(secretsOf(member))
		return opensWith(newSeed)
	})
	if opensWith(seed) {
		t.Error("the revoked key opens the secrets that were saved after the revocation")
	}
}
