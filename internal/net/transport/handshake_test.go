package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
)

// promise is how soon service must return once a fault has ended.
const promise = 10 * time.Second

// slowMember returns a running store member that calls compute in the costly part of each handshake.
func slowMember(t *testing.T, by *trust.Authority, compute func(*tls.ClientHelloInfo), changes ...func(*Endpoint)) *peer {
	p := listen(t, anyPort)
	for _, change := range changes {
		change(p.Endpoint)
	}
	dir := assert.Must(by.Issue(trust.Identity{Role: trust.Store, Name: p.Address(), Expires: time.Now().Add(time.Hour)}))
	own := assert.Must(trust.Load(dir, slog.New(slog.DiscardHandler))).Accepting()
	p.secure(trust.Store, assert.Must(trust.FromConfig(&tls.Config{
		RootCAs: own.RootCAs, GetClientCertificate: own.GetClientCertificate,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			compute(hello)
			return &own.Certificates[0], nil
		},
	})))
	p.Start()
	return p
}

// shakeHands acts as a stock gRPC client with a timeout does.
func shakeHands(ctx context.Context, with *peer, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}, CurvePreferences: []tls.CurveID{tls.CurveP256}}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", with.Address())
	if err != nil {
		return err
	}
	return conn.Close()
}

// The callers retry faster than the member can complete handshakes. A member that took handshakes in order of
// arrival would for ever work only for callers that had already given up.
func TestImpatientCallersAreAllServedOnceStarvationEnds(t *testing.T) {
	const (
		callers    = 60
		timeout    = 500 * time.Millisecond
		cost       = 50 * time.Millisecond
		starvation = 2 * timeout
	)
	fed := time.Now().Add(starvation)
	var processor sync.Mutex
	member := slowMember(t, assert.Must(trust.OpenAuthority(t.TempDir())), func(*tls.ClientHelloInfo) {
		time.Sleep(time.Until(fed))
		processor.Lock()
		defer processor.Unlock()
		time.Sleep(cost)
	})

	ctx, cancel := context.WithDeadline(t.Context(), fed.Add(promise))
	defer cancel()
	var crowd sync.WaitGroup
	var served atomic.Int64
	for range callers {
		crowd.Go(func() {
			for ctx.Err() == nil {
				if err := shakeHands(ctx, member, timeout); err == nil {
					served.Add(1)
					return
				}
			}
		})
		time.Sleep(timeout / callers)
	}
	crowd.Wait()
	if served.Load() < callers {
		t.Errorf("%v after the starvation ended, %d of %d callers had been served", promise, served.Load(), callers)
	}
}

func TestACrowdOfClientsDelaysNoHandshakeOfAProcess(t *testing.T) {
	authority, stuck := assert.Must(trust.OpenAuthority(t.TempDir())), make(chan string, runtime.GOMAXPROCS(0))
	member := slowMember(t, authority, func(hello *tls.ClientHelloInfo) {
		if slices.Contains(hello.SupportedProtos, "h2") {
			stuck <- "a client's handshake"
			<-t.Context().Done()
		}
	})
	for range cap(stuck) {
		go shakeHands(t.Context(), member, patience)
	}
	next(t, stuck)

	server := certified(t, authority, anyPort, trust.Server, "")
	server.Send(member.Address(), []byte("register"))
	member.expect(t, server, "register")
	await(t, "the server has the member's secrets", server.keyring.Informed)
}
