package ticket

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

const clientKey, serverKey, memberKey ids.KeyID = 1, 2, 3

var (
	request = wire.EncodeRequests(nil, 0, wire.Request{ID: 7, Tenant: 42, Count: 1})
	reply   = encodeReply(wire.Reply{ID: 7, Verdict: wire.Issued, First: 99})
)

func encodeReply(r wire.Reply) []byte {
	var encoder wire.ReplyEncoder
	encoder.Reset(nil)
	encoder.Add(&r, wire.LeastRoom)
	return encoder.Finish()
}

// fixture is a store member, a server that has fetched its secrets, and a client limited to tenant 42.
type fixture struct {
	now            time.Time
	member, server *Verifier
	client         *Cache
}

func newFixture() *fixture {
	s := &fixture{now: time.Now(), member: NewVerifier(NewKeyring(trust.Store, DefaultLife, new(trust.Revocations))), server: NewVerifier(NewKeyring(trust.Server, 0, new(trust.Revocations)))}
	s.client = s.newClient()
	s.share(s.member, s.server)
	return s
}

// share tells one process what a member knows.
func (s *fixture) share(from, to *Verifier) {
	to.keyring.learn(s.now, &statement{from: trust.Identity{Role: trust.Store, Key: memberKey}, shared: assert.Must(from.keyring.Share(trust.Identity{Role: to.keyring.role}))})
}

func (s *fixture) issue() Issued {
	return assert.Must(s.member.keyring.Issue(s.now, trust.Identity{Key: clientKey, Tenants: trust.Tenants{{First: 42, Last: 42}}, Expires: s.now.Add(trust.DefaultLife)}))
}

func (s *fixture) newClient() *Cache { return holding(s.issue()) }

func holding(g Issued) *Cache {
	w := NewCache(nil)
	w.put(assert.Must(newHeld(g, time.Now())))
	return w
}

// answer returns a verifier's reply to an envelope, which is left as it was.
func (s *fixture) answer(at *Verifier, envelope []byte) ([]byte, error) {
	_, session, err := at.Open(s.now, bytes.Clone(envelope))
	if err != nil {
		return nil, err
	}
	return session.Seal(nil, reply), nil
}

// UDP was blocked for a time, in which ticket after ticket was of no use.
func TestTicketThatHasWorkedIsSoonDoubtedThoughEarlierOnesWereUseless(t *testing.T) {
	s := newFixture()
	client := s.newClient()
	for range 8 {
		client.put(assert.Must(newHeld(s.issue(), time.Now())))
	}
	client.Latest().got = time.Now().Add(-5 * time.Second)
	if client.Doubt() {
		t.Error("the client asks for yet another ticket, though no datagram has been answered")
	}
	_, _, err := client.Open(assert.Must(s.answer(s.member, client.Seal(nil, request, true))))
	if err != nil || !client.Doubt() {
		t.Errorf("the client keeps a ticket that a restart of the store may have voided: %v", err)
	}
}

// The client had no call to make between the end of the block and a restart of the store, and its TCP is now blocked.
func TestTicketIsSoonDoubtedThoughNoneHasWorkedSinceUDPWasBlocked(t *testing.T) {
	s := newFixture()
	client := s.newClient()
	for range 5 {
		client.put(assert.Must(newHeld(s.issue(), time.Now())))
	}
	client.Latest().got = time.Now().Add(-10 * time.Second)
	if !client.Doubt() {
		t.Error("after 10 s the client keeps its ticket")
	}
}

func TestOneTicketIsGoodAtEveryProcessAndCarriesItsLimits(t *testing.T) {
	s := newFixture()
	for verifier, isStore := range map[*Verifier]bool{s.member: true, s.server: false} {
		envelope := s.client.Seal(nil, request, isStore)
		got, session, err := verifier.Open(s.now, envelope)
		if err != nil || !bytes.Equal(got, request) || !session.Tenants.Allow(42) || session.Tenants.Allow(43) {
			t.Fatalf("Open = %x, %+v, %v", got, session, err)
		}
		if largest := session.Seal(nil, request); len(largest) > len(envelope) {
			t.Errorf("a reply can have %d bytes, and its request had %d", len(largest), len(envelope))
		}
		if got, byStore, err := s.client.Open(session.Seal(nil, reply)); err != nil || !bytes.Equal(got, reply) || byStore != isStore {
			t.Errorf("the client opened %x, by the store %t, %v", got, byStore, err)
		}
	}
}

// The tenants are among the bits, so a client cannot widen its ticket.
func TestNoAlteredOrShortenedDatagramIsOpened(t *testing.T) {
	s := newFixture()
	asked := s.client.Seal(nil, request, false)
	answered := assert.Must(s.answer(s.server, asked))
	for _, way := range []struct {
		envelope []byte
		open     func([]byte) error
	}{
		{asked, func(b []byte) error { _, err := s.answer(s.server, b); return err }},
		{answered, func(b []byte) error { _, _, err := s.client.Open(b); return err }},
	} {
		for bit := range 8 * len(way.envelope) {
			altered := bytes.Clone(way.envelope)
			altered[bit/8] ^= 1 << (bit % 8)
			if way.open(altered) == nil || way.open(bytes.Clone(way.envelope[:bit/8])) == nil {
				t.Fatalf("damage at bit %d of %x went unnoticed", bit, way.envelope)
			}
		}
	}
}

func TestPlainForeignAndReflectedDatagramsAreDropped(t *testing.T) {
	s := newFixture()
	asked := s.client.Seal(nil, request, false)
	answered := assert.Must(s.answer(s.server, asked))
	stolen := s.issue()
	stolen.Ticket = s.client.current.Load().ticket
	for what, envelope := range map[string][]byte{
		"a plain request":          request,
		"another cluster's ticket": newFixture().client.Seal(nil, request, false),
		"an overheard ticket":      holding(stolen).Seal(nil, request, false),
		"its own reply":            answered,
		"its own reply, relabeled": append([]byte{kindRequest}, answered[1:]...),
	} {
		if _, err := s.answer(s.server, envelope); err == nil {
			t.Errorf("the server answered %s", what)
		}
	}
	ticketEnd := prefixBytes + len(stolen.Ticket)
	for what, envelope := range map[string][]byte{
		"a plain reply":              reply,
		"its own request":            asked,
		"its own request, relabeled": append(bytes.Clone(answered[:replyHeadBytes]), asked[ticketEnd:]...),
	} {
		if _, _, err := s.client.Open(bytes.Clone(envelope)); err == nil {
			t.Errorf("the client took %s", what)
		}
	}
}

func TestAReplyFromBeforeAClientRestartedIsDropped(t *testing.T) {
	s := newFixture()
	recorded := assert.Must(s.answer(s.server, s.client.Seal(nil, request, false)))
	restarted := s.newClient()
	be.PutUint64(recorded[prefixBytes:], restarted.current.Load().serial)
	if _, _, err := restarted.Open(recorded); !errors.Is(err, errForged) {
		t.Errorf("Open: %v; want %v", err, errForged)
	}
}

// A repeated nonce would give away the means to forge.
func TestAReplayedRequestIsAnsweredUnderAFreshNonce(t *testing.T) {
	s := newFixture()
	asked, seen := s.client.Seal(nil, request, false), map[string]bool{}
	for _, verifier := range []*Verifier{s.server, s.server, NewVerifier(s.server.keyring)} {
		seen[string(assert.Must(s.answer(verifier, asked))[replyHeadBytes:][:nonceBytes])] = true
	}
	if len(seen) != 3 {
		t.Errorf("3 replies had %d nonces", len(seen))
	}
}

// The kernel is not told of a restore from a snapshot, and gives the same numbers again.
func TestNonceIsNewThoughTheKernelRepeatsItself(t *testing.T) {
	s := newFixture()
	encrypt := func() []byte {
		cryptotest.SetGlobalRandom(t, 1)
		return s.client.Seal(nil, request, false)
	}
	before, after := encrypt(), encrypt()
	if bytes.Equal(before, after) {
		t.Error("the nonce was used twice")
	}
}

// useOnlyTheKernel keeps the processor and the clock out of this test's random numbers.
func useOnlyTheKernel(t *testing.T) {
	fresh := entropy.Fresh
	entropy.Fresh = func() uint64 { return 0 }
	t.Cleanup(func() { entropy.Fresh = fresh })
}

// A restore from a snapshot brings back all of a process's memory, and only the kernel's generator is new.
func TestOnlyTheKernelDecidesANonce(t *testing.T) {
	useOnlyTheKernel(t)
	s := newFixture()
	_, session, _ := s.server.Open(s.now, s.client.Seal(nil, request, false))
	for what, encrypt := range map[string]func() []byte{
		"request": func() []byte { return s.client.Seal(nil, request, false) },
		"reply":   func() []byte { return session.Seal(nil, reply) },
	} {
		encryptWith := func(kernelSeed uint64) []byte {
			cryptotest.SetGlobalRandom(t, kernelSeed)
			return encrypt()
		}
		if first := encryptWith(1); bytes.Equal(first, encryptWith(2)) || !bytes.Equal(first, encryptWith(1)) {
			t.Errorf("the nonce of a %s depends on the process's memory", what)
		}
	}
}

func TestAServerCanNeitherReadNorAnswerWhatIsForTheStore(t *testing.T) {
	s := newFixture()
	if secret := s.server.keyring.secrets[0]; secret.Store != nil {
		t.Fatal("the server was given the store's secret")
	}
	if _, err := s.answer(s.server, s.client.Seal(nil, request, true)); err == nil {
		t.Error("the server opened a request to the store")
	}
	_, session, _ := s.server.Open(s.now, s.client.Seal(nil, request, false))
	s.server.keyring.role = trust.Store
	if _, _, err := s.client.Open(session.Seal(nil, reply)); err == nil {
		t.Error("the client took a server's reply for the store's")
	}
}

func TestATicketEndsWithItsLifeOrItsCertificate(t *testing.T) {
	s := newFixture()
	brief := holding(assert.Must(s.member.keyring.Issue(s.now, trust.Identity{Expires: s.now.Add(time.Minute)})))
	for client, life := range map[*Cache]time.Duration{brief: time.Minute, s.client: DefaultLife} {
		envelope := client.Seal(nil, request, false)
		if _, _, err := s.server.Open(s.now.Add(life-time.Second), bytes.Clone(envelope)); err != nil {
			t.Errorf("just before %v: %v", life, err)
		}
		if _, _, err := s.server.Open(s.now.Add(life), envelope); !errors.Is(err, errExpired) {
			t.Errorf("after %v: %v; want %v", life, err, errExpired)
		}
	}
}

func TestEverySecretSpreadsBeforeItIsUsedAndIsThenForgotten(t *testing.T) {
	s := newFixture()
	first := s.server.keyring.secrets[0].ID
	for range 40 {
		s.now = s.now.Add(DefaultLife / 4)
		s.member.keyring.getOrCreateSecret(s.now, secretLives-1)
		if _, err := s.answer(s.server, s.newClient().Seal(nil, request, false)); err != nil {
			t.Fatalf("a server that last fetched secrets %v ago: %v", DefaultLife/4, err)
		}
		s.share(s.member, s.server)
	}
	if held := s.server.keyring.secrets; len(held) > secretLives || held[0].ID == first {
		t.Errorf("the server still holds %d secrets, from %x", len(held), held[0].ID)
	}
}

func TestASecretThatWouldLastForYearsIsRefused(t *testing.T) {
	s := newFixture()
	planted := s.member.keyring.secrets[0]
	planted.ID, planted.Expires = planted.ID+1, s.now.AddDate(100, 0, 0)
	for _, keyring := range []*Keyring{s.member.keyring, s.server.keyring} {
		keyring.learn(s.now, &statement{from: trust.Identity{}, shared: Shared{Secrets: []Secret{planted}}})
		if _, _, held := keyring.find(planted.ID); held {
			t.Errorf("a %v holds a secret until %v", keyring.role, planted.Expires)
		}
	}
}

func TestAKnownTicketCostsNoAllocation(t *testing.T) {
	s := newFixture()
	in, out := make([]byte, 1200), make([]byte, 1200)
	if n := testing.AllocsPerRun(100, func() {
		_, session, _ := s.server.Open(s.now, s.client.Seal(in, request, false))
		s.client.Open(session.Seal(out, reply))
	}); n != 0 {
		t.Errorf("%v allocations a request", n)
	}
}

func BenchmarkServer(b *testing.B) {
	s := newFixture()
	var envelopes [8000][]byte
	for i := range envelopes {
		envelopes[i] = s.newClient().Seal(nil, request, false)
	}
	in, out := make([]byte, 1200), make([]byte, 1200)
	for i := 0; b.Loop(); i++ {
		_, session, _ := s.server.Open(s.now, append(in[:0], envelopes[i%len(envelopes)]...))
		session.Seal(out, reply)
	}
}

func TestTheDocumentedVectorsAreWhatIsSent(t *testing.T) {
	doc, vectors := assert.Must(os.ReadFile("../../../docs/protocol.md")), map[string][]byte{}
	for _, match := range regexp.MustCompile("(?s)```(\\w+-\\w+)\n(.*?)```").FindAllStringSubmatch(string(doc), -1) {
		vectors[match[1]] = assert.Must(hex.DecodeString(strings.Join(strings.Fields(match[2]), "")))
	}
	secret := bytes.Repeat([]byte{0x5e}, keyBytes)
	ticket := claims{secret: 0x51, serial: 0x0102030405060708, expires: time.UnixMilli(1_800_000_000_000), holder: 0xc1c2c3c4c5c6c7c8, tenants: trust.Tenants{{First: 40, Last: 49}}}.ticket()
	key := deriveKey(secret, ticket)
	client, server := holding(Issued{Ticket: ticket, ServersKey: key, StoreKey: key, LifeMillis: 60_000}), NewVerifier(NewKeyring(trust.Server, 0, new(trust.Revocations)))
	useOnlyTheKernel(t)
	defer func(kernel io.Reader) { rand.Reader = kernel }(rand.Reader)
	rand.Reader = hex.NewDecoder(strings.NewReader("0000000c0000000000000001" + "000000050000000000000001")) // The two nonces.
	session := &Session{serial: claimsOf(ticket).serial, key: newCipher(key), verifier: server}
	for name, got := range map[string][]byte{
		"sealed-ticket":  ticket,
		"sealed-key":     key,
		"sealed-request": client.Seal(nil, vectors["vector-request"], false),
		"sealed-issued":  session.Seal(nil, vectors["vector-issued"]),
	} {
		if !bytes.Equal(got, vectors[name]) {
			t.Errorf("%s should be %x", name, got)
		}
	}
}

func FuzzEnvelope(f *testing.F) {
	// A fixed secret, so that the seeds are good in every worker.
	s := newFixture()
	s.member.keyring.secrets = []Secret{{1, s.now.Add(secretLives * DefaultLife), make([]byte, keyBytes), make([]byte, keyBytes), time.Time{}}}
	s.client = s.newClient()
	asked := s.client.Seal(nil, request, true)
	f.Add(asked)
	f.Add(assert.Must(s.answer(s.member, asked)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, _, err := s.member.Open(s.now, bytes.Clone(data)); err == nil && !bytes.Equal(got, request) {
			t.Fatalf("forged the request %x", got)
		}
		if got, _, err := s.client.Open(bytes.Clone(data)); err == nil && !bytes.Equal(got, reply) {
			t.Fatalf("forged the reply %x", got)
		}
		newHeld(Issued{Ticket: data, ServersKey: make([]byte, keyBytes), StoreKey: make([]byte, keyBytes), LifeMillis: int64(len(data)) - 30}, s.now)
	})
}
