package revocation

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/test/rig"
)

// pingLikeACrowd pings every member so often that it sends new clients to servers, until the test ends.
func pingLikeACrowd(r *rig.Rig) {
	ping, ctx := append([]byte{ticket.Kind, 1}, make([]byte, 137)...), r.T.Context()
	for _, member := range r.Store() {
		conn := assert.Must(net.Dial("udp", member))
		go func() {
			defer conn.Close()
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				for range 10 {
					conn.Write(ping)
				}
			}
		}()
	}
}

// fetchesByPass reports whether a new client gets a ticket without dialling a member.
func fetchesByPass(r *rig.Rig, as *trust.Credentials) bool {
	var members []ids.Address
	for _, member := range r.Store() {
		members = append(members, ids.Address(member))
	}
	var dialled atomic.Bool
	cache := ticket.NewCache(as)
	cache.Connect = func(ctx context.Context, tcp net.Dialer, address string) (net.Conn, error) {
		if slices.Contains(members, ids.Address(address)) {
			dialled.Store(true)
		}
		return tcp.DialContext(ctx, "tcp", address)
	}
	ctx, stop := context.WithCancel(rig.Deadline(r.T, rig.Promise))
	defer stop()
	cache.FetchIfDue()
	cache.Keep(ctx, func() []ids.Address { return members }, stop, func(ids.Address, error) { stop() })
	return cache.HasTicket() && !dialled.Load()
}

func TestClientInACrowdGetsOnlyItsOwnTenantsAndNoPassOnceRevoked(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	limited := r.Steal(assert.Must(r.Certify(trust.Identity{Role: trust.Client, Name: "app", Tenants: trust.Tenants{{First: 1, Last: 1}}})))
	pingLikeACrowd(r)
	ways := map[string]func() bool{"an exchange": func() bool { return fetchesByPass(r, limited) }}
	rig.Eventually(t, "a client exchanges a server's pass", ways["an exchange"])

	for range 10 { // The members still shake a few hands themselves.
		client := r.Dial(tso.WithCertificates(limited.Dir()))
		_, own := client.Next(rig.Deadline(t, rig.Promise), 1)
		_, other := client.Next(rig.Deadline(t, rig.Promise), 2)
		if own != nil || !errors.Is(other, tso.ErrForbidden) {
			t.Fatalf("for its own tenant the client gets %v, and for another %v", own, other)
		}
		client.Close()
	}

	for _, p := range r.Servers() {
		ways["a pass from "+p.Name] = func() bool { return rig.TryHTTP(t, limited, p.Address, "POST "+ticket.PassesPath) == http.StatusOK }
		if rig.TryHTTP(t, nil, p.Address, "POST "+ticket.PassesPath) == http.StatusOK {
			t.Errorf("%v gives a pass to a caller with no certificate", p)
		}
	}
	r.Revoke(rig.CertificateIn(limited.Dir()), ways)
}
