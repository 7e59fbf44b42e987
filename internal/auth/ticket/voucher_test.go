package ticket

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

func TestOnlyItsOwnMemberVouchesUnderAVoucherAndOnlyForItsOwnList(t *testing.T) {
	now := time.Now()
	member := func(seed string, current bool, revoked ...ids.KeyID) *Keyring {
		r := NewKeyring(trust.Store, DefaultLife, new(trust.Revocations))
		r.SetSeed(func() []byte { return []byte(seed) })
		for _, key := range revoked {
			r.Revoke(now, []ids.RevokedKey{{Key: key, Until: now.Add(time.Hour).UnixMilli(), KnewSecrets: true}})
		}
		if current {
			r.NoteCurrent(clock.Now().Add(time.Hour))
		}
		return r
	}
	issue := func(by *Keyring) *Held {
		return holding(assert.Must(by.Issue(now, trust.Identity{Role: trust.Client, Key: 9, Expires: now.Add(time.Hour)}))).Latest()
	}
	before, after := issue(member("own", true)), issue(member("other", true, 1))
	for name, try := range map[string]struct {
		asked   *Keyring
		about   *Held
		vouches bool
	}{
		"after a restart":                   {member("own", true), before, true},
		"another member":                    {member("other", true), before, false},
		"a member that is cut off":          {member("own", false), before, false},
		"a ticket from before a revocation": {member("own", true, 1), before, false},
		"a ticket from after it":            {member("own", true, 1), after, true},
	} {
		verifier, vouched := NewVerifier(try.asked), false
		if question, session, err := verifier.Open(now, before.Voucher.Ask(1, try.about)); err == nil {
			_, _, vouched, _ = before.Voucher.Open(session.AnswerCheck(func() []byte { return nil }, question))
		}
		if vouched != try.vouches {
			t.Errorf("%s: vouched = %t", name, vouched)
		}
		for size := range 200 {
			request := encrypt(before.Voucher.key, append([]byte{kindRequest, version}, before.Voucher.ticket...), make([]byte, size))
			if _, _, err := verifier.Open(now, request); err == nil && size != questionBytes {
				t.Errorf("%s: a voucher is taken with a datagram of %d bytes", name, size)
			}
		}
	}
}
