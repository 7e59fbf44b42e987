package ticket

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
)

func (s *fixture) revoke(at *Verifier, key ids.KeyID) {
	at.keyring.Revoke(s.now, []ids.RevokedKey{{Key: key, Until: s.now.Add(trust.DefaultLife).UnixMilli(), KnewSecrets: key != clientKey}})
}

func TestRevokingAClientEndsItsCachedTicketAndNoOther(t *testing.T) {
	s := newFixture()
	other := holding(assert.Must(s.member.keyring.Issue(s.now, trust.Identity{Key: 99, Expires: s.now.Add(time.Hour)})))
	assert.Must(s.answer(s.server, s.client.Seal(nil, request, false)))
	s.revoke(s.member, clientKey)
	s.share(s.member, s.server)
	if _, err := s.answer(s.server, s.client.Seal(nil, request, false)); !errors.Is(err, trust.ErrRevoked) {
		t.Errorf("the revoked client's ticket: %v", err)
	}
	if _, err := s.member.keyring.Issue(s.now, trust.Identity{Key: clientKey}); !errors.Is(err, trust.ErrRevoked) {
		t.Errorf("the revoked client asked for a ticket: %v", err)
	}
	if answer, err := s.answer(s.server, other.Seal(nil, request, false)); err != nil || answer[1] != version {
		t.Errorf("another client got %x, %v; want an ordinary reply", answer, err)
	}
}

func TestARetiredTicketIsServedUntilItsHolderHasHadTimeToRenew(t *testing.T) {
	s := newFixture()
	asked := s.client.Seal(nil, request, false)
	assert.Must(s.answer(s.server, asked))
	s.revoke(s.member, serverKey)
	s.share(s.member, s.server)
	renewed := s.newClient()

	s.now = s.now.Add(RetirementGrace - time.Millisecond)
	if got, _, err := s.client.Open(assert.Must(s.answer(s.server, asked))); err != nil || !bytes.Equal(got, reply) {
		t.Fatalf("within the grace the client got %x, %v", got, err)
	}
	if wait := time.Until(*s.client.current.Load().renewAt.Load()); wait >= RetirementGrace {
		t.Errorf("the client renews only in %v", wait)
	}
	s.now = s.now.Add(time.Millisecond)
	if datagram, session, err := s.server.Open(s.now, asked); err != ErrRetired || datagram != nil || session == nil {
		t.Errorf("after the grace: %x, %v; want %v", datagram, err, ErrRetired)
	}
	if _, err := s.answer(s.server, renewed.Seal(nil, request, false)); err != nil {
		t.Errorf("a new ticket: %v", err)
	}
}

// The stale member has an old disk, or is cut off from the others, so it may be giving its secrets to the thief.
func TestNoSecretThatARevokedProcessCanKnowIsUsedAgain(t *testing.T) {
	s := newFixture()
	stale, thief := newFixture(), newFixture()
	for range maxSecrets { // The thief plants secrets that would outlast all others.
		thief.member.keyring.secrets = nil
		thief.member.keyring.getOrCreateSecret(s.now.Add(MaxLife), 1)
		s.share(thief.member, s.member)
	}
	known := slices.Concat(s.member.keyring.secrets, stale.member.keyring.secrets)
	s.revoke(s.member, serverKey)
	s.share(stale.member, s.member)
	s.share(s.member, stale.member)
	s.share(stale.member, s.member)

	for _, member := range []*Verifier{s.member, stale.member} {
		shared := assert.Must(member.keyring.Share(trust.Identity{Role: trust.Server}))
		if len(shared.Secrets) == 0 {
			t.Error("a member has no secret")
		}
		for _, secret := range shared.Secrets {
			if slices.ContainsFunc(known, func(k Secret) bool { return k.ID == secret.ID }) {
				t.Errorf("a member shares secret %d, which the thief can know", secret.ID)
			}
		}
		if _, err := member.keyring.Share(trust.Identity{Role: trust.Server, Key: serverKey}); err == nil {
			t.Error("a member shares secrets with the revoked key")
		}
	}
}

func TestARevokedMemberPlantsNothingOverAnOpenConnection(t *testing.T) {
	s, thief := newFixture(), newFixture()
	s.revoke(s.server, memberKey)
	s.revoke(thief.member, memberKey)
	s.revoke(thief.member, clientKey)
	s.share(thief.member, s.server)
	if _, err := s.answer(s.server, holding(assert.Must(thief.member.keyring.Issue(s.now, trust.Identity{Expires: s.now.Add(time.Hour)}))).Seal(nil, request, false)); err == nil {
		t.Error("the server took a secret from a revoked member")
	}
	if s.server.keyring.revoked.Has(clientKey) {
		t.Error("the server let a revoked member revoke a client")
	}
}

func TestTicketsKeepTheirGraceHoweverManyKeysWereRevokedBefore(t *testing.T) {
	s := newFixture()
	for key := range ids.KeyID(2 * maxSecrets) {
		asked := s.newClient().Seal(nil, request, false)
		s.revoke(s.member, 100+key)
		s.share(s.member, s.server)
		if _, err := s.answer(s.server, asked); err != nil {
			t.Fatalf("just after revocation %d, a ticket that was in use: %v", key+1, err)
		}
		s.now = s.now.Add(2 * RetirementGrace)
	}
}

func TestAKeyOfAnotherClusterIsRefusedAndWithholdsNoSecret(t *testing.T) {
	s := newFixture()
	server := NewVerifier(NewKeyring(trust.Server, 0, new(trust.Revocations)))
	server.keyring.Refuse(s.now, []ids.RevokedKey{{Key: serverKey, Until: s.now.Add(time.Hour).UnixMilli(), KnewSecrets: true}})
	s.share(s.member, server)
	asked := s.client.Seal(nil, request, false)
	if _, err := s.answer(server, asked); err != nil || !server.keyring.revoked.Has(serverKey) {
		t.Errorf("a good ticket: %v; the key is refused: %t", err, server.keyring.revoked.Has(serverKey))
	}

	s.revoke(s.member, serverKey) // It is this cluster's after all.
	s.share(s.member, server)
	s.now = s.now.Add(RetirementGrace)
	if _, _, err := server.Open(s.now, asked); err != ErrRetired {
		t.Errorf("a ticket that the key could have made: %v; want %v", err, ErrRetired)
	}
}

// A thief needs no request's ID to suggest an IP, once it has been asked for one. So it could mislead the client for as long
// as replies under the old ticket were opened.
func TestRenewalEndsRepliesUnderTheOldTicketOnlyIfARevokedKeyKnowsIt(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		s := newFixture()
		late := assert.Must(s.answer(s.server, s.client.Seal(nil, request, false)))
		if revoked {
			s.revoke(s.member, serverKey)
		}
		s.client.put(assert.Must(newHeld(s.issue(), time.Now())))
		if _, _, err := s.client.Open(late); (err != nil) != revoked {
			t.Errorf("with the server revoked %v, its reply under the old ticket gave the error %v", revoked, err)
		}
	}
}
