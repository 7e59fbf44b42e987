package convert

import (
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/ids"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// StandingToProto converts a member's answer to a revocation check.
func StandingToProto(s ticket.Standing) *tsov1.Revocations {
	p := &tsov1.Revocations{Current: s.Current, Members: Strings[string](s.Members)}
	for _, key := range s.Revoked {
		p.Keys = append(p.Keys, uint64(key))
	}
	return p
}

// StandingFromProto is the inverse of StandingToProto.
func StandingFromProto(p *tsov1.Revocations) ticket.Standing {
	s := ticket.Standing{Current: p.Current, Members: Strings[ids.Address](p.Members)}
	for _, key := range p.Keys {
		s.Revoked = append(s.Revoked, ids.KeyID(key))
	}
	return s
}
