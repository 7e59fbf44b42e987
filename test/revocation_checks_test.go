package test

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
)

// In these tests the thief of stolen_server_test.go keeps the server's address.

// eachTransport returns two clients that have been served, one by datagrams and one on streams.
func (r *rig) eachTransport() map[string]*tso.Client {
	certificates := tso.WithCertificates(r.Credentials().Dir())
	clients := map[string]*tso.Client{"datagrams": r.dialDormant(certificates), "streams": r.dialDormant(certificates, tso.WithStreamsOnly())}
	for _, client := range clients {
		assert.Must(client.Next(deadline(r.t, promise), 1))
	}
	return clients
}

// takeOver puts the thief in the server's place, and waits until it has misled some clients.
func (s *theft) takeOver(clients ...map[string]*tso.Client) {
	s.server.Kill()
	lie := func(wire.Request) wire.Reply { return falseValue }
	s.answerAt(s.server.Address, lie)
	answerStreamsAt(s.t, s.key, s.server.Address, lie)
	for _, some := range clients {
		for name, client := range some {
			if got, err := client.Next(deadline(s.t, promise), 1); got != 1 {
				s.t.Logf("the thief was too slow for the client of %s, which got %d, %v", name, got, err)
			}
		}
	}
}

func TestRevokedServerCannotAnswerAClientAtItsAddress(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	busy, idle := s.eachTransport(), s.eachTransport()
	s.takeOver(busy, idle)
	for _, client := range busy {
		defer keepCalling(client)()
	}
	s.run("cert revoke %s", certificateIn(s.key.Dir()))
	time.Sleep(promise)
	for kind, clients := range map[string]map[string]*tso.Client{"busy": busy, "idle": idle} {
		for name, client := range clients {
			if got, err := client.Next(deadline(t, promise), 1); got <= s.last {
				t.Errorf("after the revocation, the %s client of %s got %d, %v, after %d had been issued", kind, name, got, err, s.last)
			}
		}
	}
}

// A tenant that is over its limit asks nobody else, and gets no value that would need a check.
func TestRevokedServerCannotPutAClientOffForGood(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	clients := s.eachTransport()
	s.server.Kill()
	refuse := func(wire.Request) wire.Reply { return wire.Reply{Verdict: wire.Refused, Reason: wire.OverLimit} }
	s.answerAt(s.server.Address, refuse)
	answerStreamsAt(t, s.key, s.server.Address, refuse)
	for _, client := range clients {
		defer keepCalling(client)()
	}
	s.run("cert revoke %s", certificateIn(s.key.Dir()))
	ctx := deadline(t, promise)
	for name, client := range clients {
		if got, err := client.Next(ctx, 1); got <= s.last {
			t.Errorf("after the revocation, the client of %s got %d, %v", name, got, err)
		}
	}
}

// The clients hear only the thief, and a member that is cut off. The others may have revoked the key meanwhile.
func TestThiefThatHidesTheStoreCannotAnswerAClientForOverTenSeconds(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	clients := s.eachTransport()
	hidden := without(s.Members(), s.leader())
	s.takeOver(clients)
	for _, p := range hidden {
		p.Pause()
	}
	for _, client := range clients {
		defer keepCalling(client)()
	}
	time.Sleep(promise)
	for name, client := range clients {
		if got, err := client.Next(deadline(t, time.Second), 1); err == nil {
			t.Errorf("with most members hidden for %v, the client of %s got %d", promise, name, got)
		}
	}
	for _, p := range hidden {
		p.Resume()
	}
	s.run("cert revoke %s", certificateIn(s.key.Dir()))
	for name, client := range clients {
		eventually(t, "the client of "+name+" gets a true value", func() bool {
			got, _ := client.Next(deadline(t, promise), 1)
			return got > s.last
		})
	}
}

// A server that is cut off from the store hears of no revocation either. Its own certificate is good, so its callers
// would believe what it passed on.
func TestServerThatIsCutOffPassesOnNoValueOfAThief(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	honest := without(s.Servers(), s.server)[0]
	passesOn := func() bool { return tryHTTP(t, s.Credentials(), honest.Address, takeTimestamp) == http.StatusOK }
	eventually(t, "the honest server forwards", passesOn)
	s.server.Kill()
	speakAs(t, s.key, s.server.Address, func(thief *transport.Endpoint, a transport.Arrival) {
		m, err := msg.Decode(bytes.Clone(a.Payload))
		for i := 0; err == nil && i < len(m.Requests); i++ {
			reply := wire.Reply{ID: m.Requests[i].ID, Cluster: m.Cluster, Verdict: wire.Issued, First: 1}
			thief.Send(a.From, (&msg.Message{Cluster: m.Cluster, Replies: []wire.Reply{reply}}).Encode())
		}
	}).Send(s.Store()[0], nil)
	eventually(t, "the honest server passes the thief's value on", passesOn)
	for _, p := range s.Members() {
		p.Pause()
		defer p.Resume()
	}
	time.Sleep(promise)
	if passesOn() {
		t.Errorf("%v after it last heard from the store, the server still passes the thief's values on", promise)
	}
}

// An idle client needs a member's answer as well as a server's. The restart makes the members lose their secrets.
func TestIdleClientsAreServedWithinTenSecondsThoughTheirChecksAreOld(t *testing.T) {
	longTest(t)
	r := start(t, shape{Config: secure, idle: true})
	var first, second []map[string]*tso.Client
	for range len(r.Members()) {
		first, second = append(first, r.eachTransport()), append(second, r.eachTransport())
	}
	expectServed := func(fault string, clients []map[string]*tso.Client) {
		ctx, done := deadline(t, promise), make(chan error)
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

	silent := []*cluster.Process{r.leader(), r.Process(r.status().GroupOf(1).Primary)}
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
	r.restart(r.Members()...)
	expectServed("every member restarted", slices.Concat(first, second))
}

func TestStreamToAThiefEndsWhenItsCertificateExpires(t *testing.T) {
	s := stealServer(t, cluster.Config{Lease: longLease})
	client := s.dial(tso.WithCertificates(s.Credentials().Dir()), tso.WithStreamsOnly())
	assert.Must(client.Next(deadline(t, promise), 1))
	s.server.Kill()
	expires := time.Now().Add(4 * time.Second)
	key := s.steal(assert.Must(s.Certify(trust.Identity{Role: trust.Server, Name: s.server.Address, Expires: expires})))
	answerStreamsAt(t, key, s.server.Address, func(wire.Request) wire.Reply { return falseValue })
	defer keepCalling(client)()
	time.Sleep(time.Until(expires) + time.Second)
	if got, err := client.Next(deadline(t, promise), 1); got <= s.last {
		t.Errorf("after the thief's certificate expired, the client got %d, %v, after %d had been issued", got, err, s.last)
	}
}

// The client is Go's own, and checks the certificate as curl would.
func TestRevokedServerCannotAnswerAStockClient(t *testing.T) {
	longTest(t)
	if knownbug.Expect(t, `a stock client believed the thief`) {
		return
	}
	s := stealServer(t, cluster.Config{})
	s.server.Kill()
	s.run("cert revoke %s", certificateIn(s.key.Dir()))
	thief := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(`{"first":"1","count":1}`)) })}
	go thief.Serve(tls.NewListener(assert.Must(net.Listen("tcp", s.server.Address)), s.key.Accepting()))
	defer thief.Close()
	time.Sleep(promise)
	own := s.Credentials().Accepting()
	stock := http.Client{Timeout: promise, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: own.RootCAs, Certificates: own.Certificates}}}
	if response, err := stock.Post("https://"+s.server.Address+"/v1/tenants/1/timestamps", "", nil); err == nil {
		response.Body.Close()
		t.Errorf("after the revocation, a stock client believed the thief: %s", response.Status)
	}
}
