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
		Key:         holder.Key,
		Until:       holder.Expires.Add(MaxSecretLife).UnixMilli(),
		KnewSecrets: holder.Role.In(trust.Process | trust.Issuer), // An authority can make a process's certificate.
	}
}

// RevocationsKeptWith returns the entries for the certificates in the credentials' trust.RevokedFile.
func RevocationsKeptWith(credentials *trust.Credentials) (keys []ids.RevokedKey, _ error) {
	revoked, err := trust.RevokedIn(credentials.Dir())
	for _, c := range revoked {
		keys = append(keys, RevocationOf(c.Identity))
	}
	return keys, err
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
	return credentials, err
}
