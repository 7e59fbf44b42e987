package store

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/stats"
)

func TestUsageAveragesRecentReportsAndFollowsAGroupThatMoves(t *testing.T) {
	m, now := fullSized(t), clock.Instant(1)
	second := func(load msg.Load) {
		now = now.Add(time.Second)
		load.Total.Rate = load.Groups[0].Rate
		m.Step(now, load.Server, &msg.Message{Load: &load})
	}
	group := func(rate uint32) []msg.Usage { return []msg.Usage{{Group: 1, Rate: rate}} }
	second(msg.Load{Server: "s:0", Groups: group(9000)}) // Too old to count by the end.
	now = now.Add(stats.UsageWindow)
	second(msg.Load{Server: "s:0", Groups: group(100)})
	burst := msg.Usage{Tenant: 2001, Group: 1, Rate: 90, Waits: msg.Waits{LongestMicros: 5000}}
	second(msg.Load{Server: "s:1", Groups: group(200), Tenants: []msg.Usage{burst}})
	second(msg.Load{Server: "s:1", Groups: group(300)})
	second(msg.Load{Server: "s:1", Groups: group(400)})

	run := func(event func(clock.Instant)) { event(now) }
	a := m.Activity(run, report.Subject{Group: 1})
	if want := (report.Usage{Subject: report.Subject{Group: 1, Server: "s:1"}, Load: report.Load{Rate: 250}}); len(a.Groups) != 1 || a.Groups[0] != want || len(a.Samples) != 5 {
		t.Errorf("the group's usage is %+v, with %d samples; want %+v, with 5", a.Groups, len(a.Samples), want)
	}
	if len(a.Tenants) != 1 || a.Tenants[0].Rate != 30 || a.Tenants[0].LongestWaitMS != 5 {
		t.Errorf("the tenants' usage is %+v; want one second's burst spread over three", a.Tenants)
	}
	if sent := m.Outbox.Messages[len(m.Outbox.Messages)-1]; sent.To != m.catalog.Groups[1].Primary || len(sent.Message.Watch) != 20 {
		t.Errorf("the member sent %+v to %s; want the primary asked to watch the group's tenants", sent.Message, sent.To)
	}
	if servers := m.Activity(run, report.Subject{}).Servers; len(servers) != 2 || servers[0].Server != "s:1" || servers[0].Rate != 300 {
		t.Errorf("the servers' usage is %+v; want s:1 first", servers)
	}
}

func TestAnIdleTenantHasAUsageWhereTheReportsProveIt(t *testing.T) {
	others := func(count int, rate uint32) (tenants []msg.Usage) {
		for i := range ids.TenantID(count) {
			tenants = append(tenants, msg.Usage{Tenant: 2 + i, Group: 2, Rate: rate})
		}
		return tenants
	}
	idle, busy := []msg.Usage{{Group: 1}}, []msg.Usage{{Group: 1, Rate: 9}}
	for name, test := range map[string]struct {
		groups, tenants []msg.Usage
		proven          bool
	}{
		"its group is idle":                    {idle, others(msg.BusiestTenants, 9), true},
		"the list had room for it":             {busy, others(msg.BusiestTenants-1, 9), true},
		"the list is full of idle tenants":     {busy, others(msg.BusiestTenants, 0), true},
		"the list is full of busier tenants":   {busy, others(msg.BusiestTenants, 9), false},
		"no primary has reported on it lately": {nil, nil, false},
	} {
		m, of := fullSized(t), report.Subject{Tenant: 2001}
		m.Step(1, "s:0", &msg.Message{Load: &msg.Load{Server: "s:0", Groups: test.groups, Tenants: test.tenants}})
		got := m.Activity(func(event func(clock.Instant)) { event(1) }, of).Own(of)
		want := report.Usage{Subject: report.Subject{Tenant: 2001, Group: 1, Server: "s:0"}}
		if test.proven != (got != nil) || test.proven && *got != want {
			t.Errorf("%s: the tenant's usage is %+v", name, got)
		}
	}
}
