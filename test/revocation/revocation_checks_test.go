package revocation

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/test/rig"
)

// takeOver puts the thief in the server's place, and waits until it has misled some clients.
func takeOver(s *rig.Theft, clients ...map[string]*tso.Client) {
	s.Server.Kill()
	lie := func(wire.Request) wire.Reply { return falseValue }
	s.AnswerAt(s.Server.Address, lie)
	rig.AnswerStreamsAt(s.T, s.Key, s.Server.Address, lie)
	for _, some := range clients {
		for name, client := range some {
			if got, err := client.Next(rig.Deadline(s.T, rig.Promise), 1); got != 1 {
				s.T.Logf("the thief was too slow for the client of %s, which got %d, %v", name, got, err)
			}
		}
	}
}

func TestRevokedServerCannotAnswerAClientAtItsAddress(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	busy, idle := s.EachTransport(), s.EachTransport()
	takeOver(s, busy, idle)
	for _, client := range busy {
		defer rig.KeepCalling(client)()
	}
	s.Operate("cert revoke %s", rig.CertificateIn(s.Key.Dir()))
	time.Sleep(rig.Promise)
	for kind, clients := range map[string]map[string]*tso.Client{"busy": busy, "idle": idle} {
		for name, client := range clients {
			if got, err := client.Next(rig.Deadline(t, rig.Promise), 1); got <= s.Last {
				t.Errorf("after the revocation, the %s client of %s got %d, %v, after %d had been issued", kind, name, got, err, s.Last)
			}
		}
	}
}

// A tenant that is over its limit asks nobody else, and gets no value that would need a check.
func TestRevokedServerCannotPutAClientOffForGood(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	clients := s.EachTransport()
	s.Server.Kill()
	refuse := func(wire.Request) wire.Reply { return wire.Reply{Verdict: wire.Refused, Reason: wire.OverLimit} }
	s.AnswerAt(s.Server.Address, refuse)
	rig.AnswerStreamsAt(t, s.Key, s.Server.Address, refuse)
	for _, client := range clients {
		defer rig.KeepCalling(client)()
	}
	s.Operate("cert revoke %s", rig.CertificateIn(s.Key.Dir()))
	ctx := rig.Deadline(t, rig.Promise)
	for name, client := range clients {
		if got, err := client.Next(ctx, 1); got <= s.Last {
			t.Errorf("after the revocation, the client of %s got %d, %v", name, got, err)
		}
	}
}

// The clients hear only the thief, and a member that is cut off. The others may have revoked the key meanwhile.
func TestThiefThatHidesTheStoreCannotAnswerAClientForOverTenSeconds(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	clients := s.EachTransport()
	hidden := rig.Without(s.Members(), s.Leader())
	takeOver(s, clients)
	for _, p := range hidden {
		p.Pause()
	}
	for _, client := range clients {
		defer rig.KeepCalling(client)()
	}
	time.Sleep(rig.Promise)
	for name, client := range clients {
		if got, err := client.Next(rig.Deadline(t, time.Second), 1); err == nil {
			t.Errorf("with most members hidden for %v, the client of %s got %d", rig.Promise, name, got)
		}
	}
	for _, p := range hidden {
		p.Resume()
	}
	s.Operate("cert revoke %s", rig.CertificateIn(s.Key.Dir()))
	for name, client := range clients {
		rig.Eventually(t, "the client of "+name+" gets a true value", func() bool {
			got, _ := client.Next(rig.Deadline(t, rig.Promise), 1)
			return got > s.Last
		})
	}
}

// A server that is cut off from the store hears of no revocation either. Its own certificate is good, so its callers
// would believe what it passed on.
func TestServerThatIsCutOffPassesOnNoValueOfAThief(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	honest := rig.Without(s.Servers(), s.Server)[0]
	passesOn := func() bool {
		return rig.TryHTTP(t, s.Credentials(), honest.Address, rig.TakeTimestamp) == http.StatusOK
	}
	rig.Eventually(t, "the honest server forwards", passesOn)
	s.Server.Kill()
	rig.SpeakAs(t, s.Key, s.Server.Address, func(thief *transport.Endpoint, a transport.Arrival) {
		m, err := msg.Decode(bytes.Clone(a.Payload))
		for i := 0; err == nil && i < len(m.Requests); i++ {
			reply := wire.Reply{ID: m.Requests[i].ID, Cluster: m.Cluster, Verdict: wire.Issued, First: 1}
			thief.Send(a.From, (&msg.Message{Cluster: m.Cluster, Replies: []wire.Reply{reply}}).Encode())
		}
	}).Send(s.Store()[0], nil)
	rig.Eventually(t, "the honest server passes the thief's value on", passesOn)
	for _, p := range s.Members() {
		p.Pause()
		defer p.Resume()
	}
	time.Sleep(rig.Promise)
	if passesOn() {
		t.Errorf("%v after it last heard from the store, the server still passes the thief's values on", rig.Promise)
	}
}

// An idle client needs a member's answer as well as a server's. The restart makes the members lose their secrets.
func TestIdleClientsAreServedWithinTenSecondsThoughTheirChecksAreOld(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	var first, second []map[string]*tso.Client
	for range len(r.Members()) {
		first, second = append(first, r.EachTransport()), append(second, r.EachTransport())
	}
	expectServed := func(fault string, clients []map[string]*tso.Client) {
		ctx, done := rig.Deadline(t, rig.Promise), make(chan error)
		for _, some := range clients {
			for _, client := range some {
				go func() {
					_, err := client.Next(ctx, 1)
					done <- err
				}()
			}
		}
		for range 2 * len(clients) {
			if err := <-done; err != nil {
				t.Errorf("after %s: %v", fault, err)
			}
		}
	}
	time.Sleep(8 * time.Second)

	silent := []*cluster.Process{r.Leader(), r.Process(r.StatusNow().GroupOf(1).Primary)}
	for _, p := range silent {
		p.Pause()
	}
	expectServed("the leader and the primary fell silent", first)
	for _, p := range silent {
		p.Resume()
	}

	for _, p := range r.Members() {
		p.Kill()
	}
	r.Restart(r.Members()...)
	expectServed("every member restarted", slices.Concat(first, second))
}

func TestStreamToAThiefEndsWhenItsCertificateExpires(t *testing.T) {
	s := rig.StealServer(t, cluster.Config{Lease: rig.LongLease})
	client := s.Dial(tso.WithCertificates(s.Credentials().Dir()), tso.WithStreamsOnly())
	assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
	s.Server.Kill()
	expires := time.Now().Add(4 * time.Second)
	key := s.Steal(assert.Must(s.Certify(trust.Identity{Role: trust.Server, Name: s.Server.Address, Expires: expires})))
	rig.AnswerStreamsAt(t, key, s.Server.Address, func(wire.Request) wire.Reply { return falseValue })
	defer rig.KeepCalling(client)()
	time.Sleep(time.Until(expires) + time.Second)
	if got, err := client.Next(rig.Deadline(t, rig.Promise), 1); got <= s.Last {
		t.Errorf("after the thief's certificate expired, the client got %d, %v, after %d had been issued", got, err, s.Last)
	}
}

// The client is Go's own, and checks the certificate as curl would.
func TestRevokedServerCannotAnswerAStockClient(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `a stock client believed the thief`) {
		return
	}
	s := rig.StealServer(t, cluster.Config{})
	s.Server.Kill()
	s.Operate("cert revoke %s", rig.CertificateIn(s.Key.Dir()))
	thief := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(`{"first":"1","count":1}`)) })}
	go thief.Serve(tls.NewListener(assert.Must(net.Listen("tcp", s.Server.Address)), s.Key.Accepting()))
	defer thief.Close()
	time.Sleep(rig.Promise)
	own := s.Credentials().Accepting()
	stock := http.Client{Timeout: rig.Promise, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: own.RootCAs, Certificates: own.Certificates}}}
	if response, err := stock.Post("https://"+s.Server.Address+"/v1/tenants/1/timestamps", "", nil); err == nil {
		response.Body.Close()
		t.Errorf("after the revocation, a stock client believed the thief: %s", response.Status)
	}
}
