package convert

import (
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/ids"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// StandingToProto converts a member's answer to a revocation check that named some secret.
func StandingToProto(secret uint64, s ticket.Standing) *tsov1.Revocations {
	p := &tsov1.Revocations{Current: s.Current, Secret: secret, SecretRetired: s.Retired}
	for _, key := range s.Revoked {
		p.Keys = append(p.Keys, uint64(key))
	}
	return p
}

// StandingFromProto is the inverse of StandingToProto.
func StandingFromProto(p *tsov1.Revocations) ticket.Standing {
	s := ticket.Standing{Current: p.Current, Retired: p.SecretRetired}
	for _, key := range p.Keys {
		s.Revoked = append(s.Revoked, ids.KeyID(key))
	}
	return s
}
