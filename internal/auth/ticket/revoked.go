package ticket

import (
	"log/slog"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
)

// RevocationOf returns the entry that revokes a certificate. The entry outlasts the certificate, as do the secrets
// that its key can have fetched.
func RevocationOf(holder trust.Identity) ids.RevokedKey {
	return ids.RevokedKey{
		Key: holder.Key,
		//plant:short-revocation value = holder.Expires.UnixMilli()
		Until: holder.Expires.Add(MaxSecretLife).UnixMilli(),
		//plant:secret-not-retired value = false
		KnewSecrets: holder.Role.In(trust.Process | trust.Issuer), // An authority can make a process's certificate.
	}
}

// RevocationsKeptWith returns the entries for the certificates in the credentials' trust.RevokedFile.
func RevocationsKeptWith(credentials *trust.Credentials) ([]ids.RevokedKey, error) {
	revoked, err := trust.RevokedIn(credentials.Dir())
	return revocationsOf(revoked), err
}

func revocationsOf(revoked []trust.Certificate) (keys []ids.RevokedKey) {
	for _, c := range revoked {
		//plant:kept-revocations drop
		keys = append(keys, RevocationOf(c.Identity))
	}
	return keys
}

// FollowRevokedFile makes the keyring take the keys that are added to the credentials' trust.RevokedFile. A member passes them on.
// A server does not, so the members may never list them.
func (r *Keyring) FollowRevokedFile(credentials *trust.Credentials) {
	revoke := r.Refuse
	if r.OfMember() {
		revoke = r.Revoke
	}
	credentials.OnRevokedFile(func(listed []trust.Certificate) { revoke(time.Now(), revocationsOf(listed)) })
}

// LoadCredentials is trust.Load, except that the credentials refuse the keys in their trust.RevokedFile. A member's
// disk may be empty or old, and the first member that anyone else hears may be a thief.
func LoadCredentials(dir string, log *slog.Logger) (*trust.Credentials, error) {
	credentials, err := trust.Load(dir, log)
	if err != nil {
		return nil, err
	}
	revoked, err := RevocationsKeptWith(credentials)
	credentials.Revoked.Add(time.Now(), revoked)
	credentials.OnRevokedFile(func(listed []trust.Certificate) { credentials.Revoked.Add(time.Now(), revocationsOf(listed)) })
	return credentials, err
}
