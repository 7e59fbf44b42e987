package ticket

import (
	"bytes"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

const memberAt, serverAt ids.Address = "10.0.0.1:7001", "10.0.0.2:7101"

// exchanging is a member with its Desk, a server that follows it, and a client that is limited to tenant 42.
type exchanging struct {
	authority              *trust.Authority
	member, server, client *trust.Credentials
	desk                   *Desk
	servers                *Keyring
	sent                   []byte
}

func newExchanging(t testing.TB) *exchanging {
	x := &exchanging{authority: assert.Must(trust.OpenAuthority(t.TempDir())), servers: NewKeyring(trust.Server, 0, new(trust.Revocations))}
	x.member, x.server = x.certify(trust.Store, memberAt, nil), x.certify(trust.Server, serverAt, nil)
	x.client = x.certify(trust.Client, "app", trust.Tenants{{First: 42, Last: 42}})
	keyring := seededMember("own")
	keyring.SetMembers([]ids.Address{memberAt}, nil)
	keyring.SetChain(memberAt, x.member.Chain())
	keyring.getOrCreateSecret(time.Now(), 1)
	x.desk = NewDesk(memberAt, keyring, x.member, func(datagram []byte, _ netip.AddrPort) { x.sent = datagram })
	x.servers.learn(time.Now(), &statement{from: assert.Must(x.member.Self()), shared: assert.Must(keyring.Share(trust.Identity{Role: trust.Server}))})
	return x
}

func (x *exchanging) certify(role trust.Role, name ids.Address, tenants trust.Tenants) *trust.Credentials {
	dir := assert.Must(x.authority.Issue(trust.Identity{Role: role, Name: string(name), Tenants: tenants, Expires: time.Now().Add(time.Hour)}))
	return assert.Must(trust.Load(dir, slog.New(slog.DiscardHandler)))
}

func (x *exchanging) newOffer() offer {
	pass := assert.Must(x.servers.IssuePass(time.Now(), assert.Must(x.client.Self())))
	assert.That(pass.StoreKey == nil && pass.Voucher == nil, "a server has given what only a member may")
	pass.StoreKey = pass.ServersKey
	return newOffer(assert.Must(newHeld(pass, time.Now())))
}

// ask returns what follows the head in the Desk's answer to a datagram, or nil if there is none.
func (x *exchanging) ask(datagram []byte) []byte {
	x.sent = nil
	_ = x.desk.Receive(slices.Clone(datagram), netip.AddrPort{})
	if len(x.desk.offers) > 0 {
		x.desk.answer(<-x.desk.offers)
	}
	assert.That(len(x.sent) <= len(datagram), "an answer is longer than its request")
	return x.sent[min(len(x.sent), headBytes):]
}

func (x *exchanging) exchange(o offer) (*Held, error) {
	return o.accept(x.client, memberAt, x.ask(o.datagram(new(surveyed).head(formOffer))))
}

func TestPassYieldsATicketWithItsLimitsAndAVoucher(t *testing.T) {
	x := newExchanging(t)
	o := x.newOffer()
	got, err := x.exchange(o)
	if err != nil {
		t.Fatal(err)
	}
	pass, ticket := claimsOf(o.pass.ticket), claimsOf(got.ticket)
	if ticket.holder != pass.holder || ticket.expires.After(pass.expires) || ticket.serial == pass.serial || got.Issuer.Name != string(memberAt) {
		t.Errorf("%v has given %+v for %+v", got.Issuer, ticket, pass)
	}
	for keyring, isStore := range map[*Keyring]bool{x.desk.keyring: true, x.servers: false} {
		_, session, err := NewVerifier(keyring).Open(time.Now(), got.seal(nil, request, isStore))
		if err != nil || !session.Tenants.Allow(42) || session.Tenants.Allow(43) {
			t.Errorf("the ticket opens the session %+v: %v", session, err)
		}
	}
	question, session, err := NewVerifier(x.desk.keyring).Open(time.Now(), got.Voucher.Ask(1, got))
	if err != nil {
		t.Fatal(err)
	}
	if _, _, vouched, err := got.Voucher.Open(session.AnswerCheck(func() []byte { return nil }, question)); !vouched {
		t.Errorf("the member does not vouch: %v", err)
	}
}

func TestMemberExchangesNoPassThatAThiefCouldHold(t *testing.T) {
	for name, spoil := range map[string]func(*Keyring, *Held){
		"from a retired secret": func(r *Keyring, _ *Held) { r.Revoke(time.Now(), revocationOfProcess(serverKey)) },
		"of a revoked client": func(r *Keyring, pass *Held) {
			r.Revoke(time.Now(), []ids.RevokedKey{{Key: claimsOf(pass.ticket).holder, Until: time.Now().Add(time.Hour).UnixMilli()}})
		},
		"that has expired": func(r *Keyring, pass *Held) {
			be.PutUint64(pass.ticket[expiresAt:], uint64(time.Now().UnixMilli()-1))
			pass.servers = newCipher(deriveKey(r.secrets[0].Servers, pass.ticket))
		},
		"that has been widened":           func(_ *Keyring, pass *Held) { pass.ticket[len(pass.ticket)-1]++ },
		"without its key":                 func(_ *Keyring, pass *Held) { pass.servers = newCipher(make([]byte, keyBytes)) },
		"while it may lack a revocation":  func(r *Keyring, _ *Held) { r.NoteCurrent(0) },
		"before the upgrade is finalized": func(r *Keyring, _ *Held) { r.self = "" },
	} {
		x := newExchanging(t)
		o := x.newOffer()
		spoil(x.desk.keyring, o.pass)
		if answer := x.ask(o.datagram(new(surveyed).head(formOffer))); len(answer) > 0 {
			t.Errorf("the member takes a pass %s", name)
		}
	}
}

func TestOfferThatWaitsWhileItsSecretIsRetiredIsRefused(t *testing.T) {
	x := newExchanging(t)
	if err := x.desk.Receive(x.newOffer().datagram(new(surveyed).head(formOffer)), netip.AddrPort{}); err != nil {
		t.Fatal(err)
	}
	x.desk.keyring.Revoke(time.Now(), revocationOfProcess(serverKey))
	x.desk.answer(<-x.desk.offers)
	if len(x.sent) != headBytes {
		t.Errorf("the answer is %x", x.sent)
	}
}

func TestClientTakesATicketOnlyFromTheMemberThatItAskedAndForItsOwnOffer(t *testing.T) {
	x := newExchanging(t)
	o, head := x.newOffer(), new(surveyed).head(formOffer)
	answer := x.ask(o.datagram(head))
	refuses := func(what string, at ids.Address, answer []byte) {
		if _, err := o.accept(x.client, at, answer); err == nil {
			t.Errorf("the client takes an answer %s", what)
		}
	}
	assert.Must(o.accept(x.client, memberAt, answer))
	for i := range answer {
		altered := slices.Clone(answer)
		altered[i] ^= 1
		refuses("that has been altered", memberAt, altered)
		refuses("that is cut short", memberAt, answer[:i])
	}
	refuses("from another address", "10.0.0.3:7001", answer)
	refuses("to another key", memberAt, x.ask(newOffer(o.pass).datagram(head)))
	refuses("for another pass", memberAt, x.ask(offer{pass: x.newOffer().pass, key: o.key}.datagram(head)))

	honest := o.pass.Digest
	o.pass.Digest = digestOf([]ids.KeyID{7})
	refuses("though the server's list of revoked keys is not the member's", memberAt, answer)
	o.pass.Digest = honest

	members := o.pass.Members
	for _, o.pass.Members = range [][]ids.Address{nil, {serverAt}, {memberAt, serverAt}, {memberAt, memberAt}} {
		refuses("though the server's list of members is not the member's", memberAt, answer)
	}
	o.pass.Members = members

	revoked := x.certify(trust.Store, memberAt, nil)
	x.client.Revoked.Add(time.Now(), revocationOfProcess(assert.Must(revoked.Self()).Key))
	for name, thief := range map[string]*trust.Credentials{
		"a server": x.certify(trust.Server, memberAt, nil), "another authority's member": newExchanging(t).member, "a revoked member": revoked,
	} {
		x.desk.credentials, o.pass.chains[memberAt] = thief, thief.Chain()
		refuses("that is signed by "+name, memberAt, x.ask(o.datagram(head)))
	}
}

func TestExchangedVoucherBuysNoTimestampOrTicketAndEndsWithItsHoldersKey(t *testing.T) {
	x := newExchanging(t)
	got := assert.Must(x.exchange(x.newOffer()))
	member, asTicket := x.desk.keyring, &Held{ticket: got.Voucher.ticket, servers: got.Voucher.key, store: got.Voucher.key, chains: got.chains}
	if _, err := x.exchange(newOffer(asTicket)); err != errRefused {
		t.Errorf("the offer of a voucher ends with %v", err)
	}
	for size := range 2 * questionBytes {
		for _, keyring := range []*Keyring{member, x.servers} {
			_, _, err := NewVerifier(keyring).Open(time.Now(), asTicket.seal(nil, make([]byte, size), true))
			if isQuestion := keyring == member && size == questionBytes; (err == nil) != isQuestion {
				t.Errorf("a %v says of %d bytes under a voucher: %v", keyring.role, size, err)
			}
		}
	}
	member.Revoke(time.Now(), []ids.RevokedKey{RevocationOf(assert.Must(x.client.Self()))})
	if _, _, err := NewVerifier(member).Open(time.Now(), got.Voucher.Ask(1, got)); err != trust.ErrRevoked {
		t.Errorf("a revoked client's question ends with %v", err)
	}
}

func TestMemberNamesAServerOnlyToACrowd(t *testing.T) {
	desk, now := newExchanging(t).desk, clock.Now()
	desk.SetServers([]ids.Address{serverAt})
	referred := func(perSecond int) (count int) {
		for range 10 * perSecond {
			now = now.Add(time.Second / time.Duration(perSecond))
			if server, _ := desk.admitPing(now); server == serverAt {
				count++
			}
		}
		return count / 10
	}
	if few, crowd := referred(ownHandshakes), referred(5000); few != 0 || crowd < 5000-2*ownHandshakes {
		t.Errorf("the member sends %d of %d clients a second to a server, and %d of 5,000", few, ownHandshakes, crowd)
	}
}

func FuzzDeskAnswersWithNoMoreThanItIsSent(f *testing.F) {
	x := newExchanging(f)
	x.desk.SetServers([]ids.Address{ids.Address(bytes.Repeat([]byte("a"), ids.MaxNameBytes))})
	x.desk.own.Spend(clock.Now(), time.Hour)
	o := x.newOffer()
	f.Add(o.datagram(new(surveyed).head(formOffer)))
	clear(o.pass.chains) // The offer then has no padding.
	f.Add(o.datagram(new(surveyed).head(formOffer)))
	f.Add(new(surveyed).head(formPing))
	f.Add(append(new(surveyed).head(formPing), make([]byte, pingBytes-headBytes)...))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		x.ask(datagram)
		if _, err := o.accept(x.client, memberAt, datagram); err == nil {
			t.Error("the client takes it for a ticket")
		}
	})
}
