package clientconn

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

func TestTicketNeedsTwoMembersThatAgreeWithIt(t *testing.T) {
	member := func(name string, key ids.KeyID) trust.Identity {
		return trust.Identity{Role: trust.Store, Name: name, Key: key, Expires: time.Now().Add(time.Hour)}
	}
	a, b, c, thief := member("a", 1), member("b", 2), member("c", 3), member("thief", 9)
	type said struct {
		by      trust.Identity
		revoked []ids.KeyID
	}
	listed := []ids.KeyID{9}
	for name, test := range map[string]struct {
		ticket  *ticket.Held
		said    []said
		vouched bool
	}{
		"two honest members":              {&ticket.Held{Issuer: a, Revoked: listed}, []said{{a, listed}, {b, listed}}, true},
		"the thief disputes them":         {&ticket.Held{Issuer: a, Revoked: listed}, []said{{a, listed}, {thief, []ids.KeyID{1, 2}}, {b, listed}}, true},
		"one member twice":                {&ticket.Held{Issuer: thief}, []said{{thief, nil}, {thief, nil}}, false},
		"two keys of one member":          {&ticket.Held{Issuer: thief}, []said{{thief, nil}, {member("thief", 8), nil}}, false},
		"a ticket from before":            {&ticket.Held{Issuer: a}, []said{{thief, nil}, {b, listed}, {c, listed}}, false},
		"the thief's, with the true list": {&ticket.Held{Issuer: thief, Revoked: listed}, []said{{b, listed}, {c, listed}}, false},
	} {
		v := vouching{own: new(trust.Credentials)}
		now := clock.Now()
		for _, s := range test.said {
			v.noteStanding("", s.by, now, ticket.Standing{Revoked: s.revoked})
		}
		if got := v.vouchedAt(test.ticket, now) == now; got != test.vouched {
			t.Errorf("%s: vouched = %t", name, got)
		}
		if v.vouchedAt(test.ticket, now.Add(ticket.CheckLife+1)) != 0 {
			t.Errorf("%s: the members' word outlasts %v", name, ticket.CheckLife)
		}
	}
}

func TestMembersVouchOnceTheirCertificatesAreRenewedForTheSameKeys(t *testing.T) {
	v := vouching{own: new(trust.Credentials)}
	var held *ticket.Held
	for _, left := range []time.Duration{-time.Second, time.Hour} {
		for key, name := range []string{"a", "b"} {
			who := trust.Identity{Role: trust.Store, Name: name, Key: ids.KeyID(key), Expires: time.Now().Add(left)}
			held = &ticket.Held{Issuer: who, Checked: clock.Now()}
			v.noteIssuer(held)
		}
		if vouched := v.vouchedAt(held, clock.Now()) != 0; vouched != (left > 0) {
			t.Errorf("with %v left of their certificates, vouched = %t", left, vouched)
		}
	}
}

func TestClientLooksForARenewedCertificateBeforeTheOldOneExpires(t *testing.T) {
	v := vouching{own: new(trust.Credentials)}
	now, who := clock.Now(), trust.Identity{Role: trust.Store, Name: "a", Expires: time.Now().Add(time.Hour)}
	v.noteIssuer(&ticket.Held{Issuer: who, Voucher: new(ticket.Voucher)})
	for after, due := range map[time.Duration]bool{20 * time.Minute: false, 46 * time.Minute: true} {
		v.referees[0].vouched = now.Add(after)
		if got := v.takeRefetch(now.Add(after)); (got != nil) != due {
			t.Errorf("after %v of an hour, the client fetches from %v", after, got)
		}
	}
}
