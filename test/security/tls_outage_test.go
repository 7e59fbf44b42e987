package security

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// These tests count what each client does in an outage of the store. A crowd multiplies that: see journal/bugs/crowd-under-tls.md.

func TestClientsSeldomDialAStoreThatIsDown(t *testing.T) {
	rig.LongTest(t)
	const clients, outage = 10, 10 * time.Second
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	var crowd []*tso.Client
	for range clients {
		client := r.Dial(tso.WithCertificates(r.Credentials().Dir()))
		assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
		crowd = append(crowd, client)
	}
	var dials atomic.Int64
	var listeners []net.Listener
	for _, p := range r.Members() {
		p.Kill()
		listener := assert.Must(net.Listen("tcp", p.Address))
		listeners = append(listeners, listener)
		go hangUpOnClients(listener, &dials)
	}

	var calls sync.WaitGroup
	for _, client := range crowd {
		calls.Go(func() { _, _ = client.Next(rig.Deadline(t, outage), 1) })
	}
	calls.Wait()
	// Each round of dials goes to every member, and rounds are at least a quarter of the outage apart.
	got, most := int(dials.Load()), clients*5*len(listeners)
	t.Logf("%d dials", got)
	if got > most {
		t.Errorf("%d clients dialled %d times in %v; want %d at most", clients, got, outage, most)
	}

	for _, listener := range listeners {
		listener.Close()
	}
	r.Restart(r.Members()...)
}

// hangUpOnClients ends every handshake at its hello, and counts those that are not from the cluster's own processes.
func hangUpOnClients(listener net.Listener, count *atomic.Int64) {
	config := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !slices.Contains(hello.SupportedProtos, trust.ProcessHint) {
			count.Add(1)
		}
		return nil, errors.New("the store is down")
	}}
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			_ = tls.Server(conn, config).Handshake()
		}()
	}
}

// Each member stays away in turn, so once it is the one that made the tickets' secret. About half of the clients have both
// their vouchers from the other three.
func TestClientWithVouchersNeedsNoHandshakeAfterARestartOfTheStore(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Members: 4, Secure: true}, Idle: true})
	own := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "counted"})).Accepting()
	var shaken atomic.Bool
	config := &tls.Config{RootCAs: own.RootCAs, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if shaken.Load() {
			return nil, errors.New("no more handshakes")
		}
		return &own.Certificates[0], nil
	}}
	crowds := make([][]*tso.Client, len(r.Members()))
	for i := range crowds {
		for range 25 {
			client := r.DialDormant(tso.WithTLS(config))
			assert.Must(client.Next(rig.Deadline(t, rig.Promise), 1))
			crowds[i] = append(crowds[i], client)
		}
	}
	shaken.Store(true)
	time.Sleep(8 * time.Second) // Their checks grow too old to count.

	for i, absent := range r.Members() {
		for _, p := range r.Members() {
			p.Kill()
		}
		for _, p := range slices.Delete(slices.Clone(r.Members()), i, i+1) {
			r.Must(p.Start())
		}
		if !anyIsServed(rig.Deadline(t, rig.Promise), crowds[i]) {
			t.Errorf("without %v, no client was served", absent)
		}
	}
	r.Restart(r.Members()[len(crowds)-1])
}

func anyIsServed(ctx context.Context, clients []*tso.Client) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var served atomic.Bool
	var calls sync.WaitGroup
	for _, client := range clients {
		calls.Go(func() {
			if _, err := client.Next(ctx, 1); err == nil {
				served.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return served.Load()
}
