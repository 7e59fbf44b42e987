package server

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// A server that has not served a tenant takes it to have saved all that time. So while a tenant has saved less than limitCredit,
// its primary tells the standbys how much, once a second, and tells its successor when the tenant leaves. That word only ever
// lowers the savings. It may be lost, and then the tenant gains, since the calls of an outage must be served.

// savingsWait is how long a tenant's new primary withholds its savings, unless the old primary's word comes sooner.
const savingsWait = limitBurst

// spenders is the tenants whose savings this server must tell of, or will if it is promoted.
type spenders struct {
	queue []ids.TenantID        // The next to be told of is first.
	led   map[ids.TenantID]bool // Has each of them. It is true until the tenant's next primary has been told.
	told  clock.Instant
}

func (q *spenders) add(tenant ids.TenantID, leads bool) {
	led, queued := q.led[tenant]
	if !queued {
		q.queue = append(q.queue, tenant)
	}
	if !queued || leads && !led {
		q.led[tenant] = leads
	}
}

// arrival is the state of a tenant's savings just after it has come to this primary.
type arrival struct {
	at       clock.Instant
	withheld [3]time.Duration // Of each of the buckets.
}

func (a *usage) buckets() [3]*rate.Bucket {
	return [...]*rate.Bucket{&a.values.bucket, &a.requests.bucket, &a.allRequests}
}

// savedIn returns how much a bucket has saved.
func savedIn(b *rate.Bucket, now clock.Instant) time.Duration { return max(now.Sub(b.Empty()), 0) }

// arrive withholds what a tenant had saved when it came to this primary, unless that has been done, or the record is up to date.
func (a *usage) arrive(at clock.Instant) {
	if at <= a.arrival.at || a.updated.Within(2*reportInterval, at) {
		return
	}
	a.release()
	a.arrival.at = at
	for i, b := range a.buckets() {
		a.arrival.withheld[i] = savedIn(b, at)
		b.Spend(at, 0)
	}
}

func (a *usage) release() {
	for i, b := range a.buckets() {
		b.Refund(a.arrival.withheld[i])
	}
	a.arrival.withheld = [3]time.Duration{}
}

// noteArrivals takes in the tenants that a delta gives to other groups.
func (s *Server) noteArrivals(d *view.Delta) {
	if len(s.view.Limits) == 0 {
		return
	}
	for _, owned := range d.Owners {
		for _, tenant := range owned.Tenants {
			if _, limited := s.view.Limits[tenant]; limited && s.leads(tenant) {
				a := s.usageOf(tenant, nil)
				a.arrive(s.now)
				s.usage[tenant] = a
			}
		}
	}
}

func (s *Server) leads(tenant ids.TenantID) bool {
	g := s.view.GroupOf(tenant)
	return g != nil && g.Primary == s.config.Self
}

// tellSavings tells of as many spenders as fit a message, or only of those among them that another server now leads.
func (s *Server) tellSavings(onlyDeparted bool) {
	q := &s.spenders
	if len(q.queue) == 0 {
		return
	}
	due := q.queue[:min(len(q.queue), msg.MaxSavings)]
	q.queue = q.queue[len(due):]
	lists := map[ids.Address][]msg.Savings{}
	for _, tenant := range due {
		g, led := s.view.GroupOf(tenant), q.led[tenant]
		delete(q.led, tenant)
		if _, limited := s.view.Limits[tenant]; g == nil || !limited {
			continue
		}
		leads := g.Primary == s.config.Self || led && g.Primary == ""
		if onlyDeparted && (leads || !led) {
			q.add(tenant, leads)
			continue
		}
		a := s.usageOf(tenant, nil)
		a.release()
		saved := msg.Savings{Tenant: tenant, Values: savedIn(&a.values.bucket, s.now), Requests: savedIn(&a.allRequests, s.now)}
		if leads || led {
			for _, member := range g.Members {
				lists[member] = append(lists[member], saved)
			}
		}
		if slices.Contains(g.Members, s.config.Self) && min(saved.Values, saved.Requests) < limitCredit {
			q.add(tenant, leads)
		}
	}
	delete(lists, s.config.Self)
	for _, to := range slices.Sorted(maps.Keys(lists)) {
		s.send(to, &msg.Message{Savings: lists[to]})
	}
}

// takeSavings takes in another server's word.
func (s *Server) takeSavings(list []msg.Savings) {
	for _, saved := range list[:min(len(list), msg.MaxSavings)] {
		if _, limited := s.view.Limits[saved.Tenant]; !limited {
			continue
		}
		t := s.standingOf(saved.Tenant)
		a := s.usageOf(saved.Tenant, t.primary)
		for i, b := range a.buckets() {
			most := min(max([...]time.Duration{saved.Values, saved.Requests, saved.Requests}[i], 0), limitCredit)
			a.arrival.withheld[i] = min(a.arrival.withheld[i], most)
			b.Spend(s.now.Add(-most), 0)
		}
		a.release()
		a.updated = s.now
		s.usage[saved.Tenant] = a
		s.spenders.add(saved.Tenant, t.primary != nil)
	}
}
