package apis

import (
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/test/rig"
)

// askEncrypted sends one datagram with the least padding, in which each request's ID is its tenant. It returns the
// answers by tenant, or nil if some do not come. It fails the test if the replies outgrow the datagram.
func askEncrypted(r *rig.Rig, tickets *ticket.Cache, p *cluster.Process, toStore bool, tenants []uint64) map[uint64]wire.Reply {
	var requests []wire.Request
	for _, tenant := range tenants {
		requests = append(requests, wire.Request{ID: wire.RequestID(tenant), Tenant: ids.TenantID(tenant), Count: 1, Acknowledge: true})
	}
	conn := assert.Must(net.Dial("udp", p.Address))
	defer conn.Close()
	sent := bench.Now()
	allowed := assert.Must(conn.Write(tickets.Seal(nil, wire.EncodeRequests(nil, 0, requests...), toStore)))
	conn.SetReadDeadline(time.Now().Add(2 * time.Second))

	answers, buffer := map[uint64]wire.Reply{}, make([]byte, wire.MaxDatagramBytes)
	// The datagram of immediate replies need not come first, since another goroutine sends a parked request's answer.
	// It holds a reply to every request, except those that wait only for this server's own round.
	immediate := map[uint64]bool{}
	complete := func() bool {
		return !slices.ContainsFunc(tenants, func(tenant uint64) bool {
			answer, answered := answers[tenant]
			return !answered || answer.Forwarded && !immediate[tenant]
		})
	}
	for received := 0; !complete(); {
		n, err := conn.Read(buffer)
		if err != nil {
			return nil
		}
		datagram, _, err := tickets.Open(buffer[:n])
		r.Must(err)
		replies := assert.Must(wire.ParseReplies(nil, datagram))
		if !replies[0].WasParked && replies[0].Verdict != wire.Issued {
			if len(immediate) > 0 {
				r.T.Errorf("%v sent a second datagram of immediate replies: %+v", p, replies)
			}
			for _, reply := range replies {
				immediate[uint64(reply.ID)] = true
			}
		}
		received += n
		if received > allowed || n != len(datagram)+wire.EnvelopeBytes {
			r.T.Fatalf("%v has answered %d bytes with %d, of which the last envelope took %d", p, allowed, received, n-len(datagram))
		}
		for _, reply := range replies {
			if reply.Verdict == wire.Issued {
				r.Record(history.Call{Client: rig.RawClient, Tenant: uint64(reply.ID), Sent: sent, First: uint64(reply.First), Count: 1})
			}
			if reply.Verdict != wire.Parked {
				answers[uint64(reply.ID)] = reply
			}
		}
	}
	return answers
}

// Every request is parked, since it is confirmed or forwarded, and the tenants have different primaries. So the
// answers come in several datagrams, each with an envelope.
func TestOneEncryptedDatagramGetsEachTenantsOwnVerdictAndIsNeverOutgrown(t *testing.T) {
	const forbidden = 4
	r := rig.Start(t, rig.Shape{Config: rig.Secure})
	limited := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "billing", Tenants: trust.Tenants{{First: 1, Last: forbidden - 1}}}))
	tickets := r.FetchTicket(limited)
	check := func(p *cluster.Process, toStore bool, tenants []uint64, usual wire.Verdict) {
		rig.Eventually(t, p.String()+" answers every request", func() bool {
			answers := askEncrypted(r, tickets, p, toStore, tenants)
			for tenant, answer := range answers {
				if (answer.Verdict == wire.Forbidden) != (tenant == forbidden) {
					t.Fatalf("%v answered tenant %d with %+v", p, tenant, answer)
				}
				if tenant != forbidden && answer.Verdict != usual {
					return false
				}
			}
			return answers != nil
		})
	}
	for _, tenants := range [][]uint64{{1}, {1, 2, 3}, {1, forbidden, 2, 3}, {forbidden}} {
		for _, p := range r.Servers() {
			check(p, false, tenants, wire.Issued)
		}
		for _, p := range r.Members() {
			check(p, true, tenants, wire.Redirected)
		}
	}
}

// Renewals and grants need the core's lock, for which the flood keeps every reader waiting: see lockForClients in package node.
// A tenth of the flood is for tenants that do not exist, which is forwarded to the store, where renewals arrive.
func TestFloodOfForwardedRequestsCostsNoServerItsLease(t *testing.T) {
	rig.LongTest(t)
	const tenants = 2000
	var config cluster.Config // The default lease.
	if rig.RaceDetector() {
		config.Lease = time.Second // The detector makes a batch of requests take four times as long.
	}
	r := rig.Start(t, rig.Shape{Config: config, Groups: 12, Tenants: tenants, Alone: true})
	r.ExpectNoChange(func() {
		var flooding sync.WaitGroup
		for _, p := range r.Servers() {
			flooding.Go(func() {
				conn := assert.Must(net.Dial("udp", p.Address))
				defer conn.Close()
				requests := make([]wire.Request, wire.RequestsThatFit(wire.MaxDatagramBytes, wire.LeastRoom))
				buffer := make([]byte, wire.MaxDatagramBytes)
				for began := time.Now(); time.Since(began) < rig.FloodFor; {
					for i := range requests {
						requests[i] = wire.Request{Tenant: 1 + rand.N[ids.TenantID](tenants+tenants/10), Count: 1}
					}
					conn.Write(wire.EncodeRequests(buffer, 0, requests...))
				}
			})
		}
		flooding.Wait()
	})
	forwarded, longest := rig.Scrape(t, r.Servers()...)["tso_server_forwarded_total"], 0.0
	for _, p := range r.Processes() {
		longest = max(longest, rig.Scrape(t, p)["tso_longest_step_seconds"])
		if log := p.Log(); strings.Contains(log, "the lease ran out") || strings.Contains(log, "failover begins") {
			t.Errorf("%v saw a lease lost", p)
		}
	}
	t.Logf("%.0f requests were forwarded, and the longest step took %.3f s", forwarded, longest)
	if forwarded < tenants {
		t.Errorf("only %.0f requests were forwarded, so this test proves nothing", forwarded)
	}
}
