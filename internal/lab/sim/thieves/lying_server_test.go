package thieves

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api/page"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// liar fills messages with values that are current in a world, and with extreme ones.
type liar struct {
	*sim.World
	random *rand.Rand
	self   *sim.Machine
}

func (l liar) fill(v reflect.Value) {
	c, r := l.Catalog(), l.random
	own := ids.Incarnation(3)
	if s := c.Servers[l.self.Address]; s != nil && s.State != view.Dismissed {
		own = s.Incarnation
	}
	set := func(x any) { v.Set(reflect.ValueOf(x)) }
	switch v.Interface().(type) {
	case ids.Address:
		set(sim.Pick(r, l.self.Address, l.self.Address, l.self.Address, sim.Pick(r, l.Others(l.Clients...)...).Address, "", "<script>x</script>:1", "\xff"))
		return
	case ids.Incarnation:
		set(sim.Pick(r, own, own, own, ids.Incarnation(r.IntN(9)), sim.Pick(r, c.ServersWhere(nil)...).Incarnation))
		return
	case ids.ClusterID:
		set(sim.Pick(r, c.Cluster, c.Cluster, c.Cluster, 0, 5))
		return
	case ids.Position:
		set(sim.Pick(r, c.Changed, c.Changed, c.Applied, ids.Position{}, ids.Position{Term: c.Applied.Term, Revision: ids.Revision(r.IntN(60))},
			ids.Position{Term: c.Applied.Term, Revision: math.MaxUint64}, ids.Position{Term: math.MaxUint64, Revision: math.MaxUint64}))
		return
	case catalog.Claim:
		g := sim.Pick(r, c.GroupsWhere(nil)...)
		set(catalog.Claim{Group: g.ID, Epoch: g.Epoch})
		return
	case time.Duration:
		set(sim.Pick(r, 0, 1, -1, 30*sim.Milli, 250*sim.Milli, 250*sim.Milli, math.MaxInt64, math.MinInt64))
		return
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(r.IntN(4) == 0)
	case reflect.String:
		v.SetString(sim.Pick(r, "", "z", "`<script>x</script>`", "tenant 1"))
	case reflect.Int, reflect.Int64:
		v.SetInt(sim.Pick[int64](r, 0, 1, -1, math.MaxInt64, math.MinInt64))
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(sim.Pick(r, 0, 1, 1, 2, 3, r.Uint64N(16), uint64(l.Now()/sim.Milli), math.MaxUint64))
	case reflect.Pointer:
		if r.IntN(2) == 0 {
			v.Set(reflect.New(v.Type().Elem()))
			l.fill(v.Elem())
		}
	case reflect.Slice:
		if n := sim.Pick(r, 0, 1, 2, 3, 14); n > 0 {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
			for i := range n {
				l.fill(v.Index(i))
			}
		}
	case reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				l.fill(field)
			}
		}
	}
}

// FuzzLyingServer has the thief of a server's key send hundreds of well-formed messages to everyone. Nothing may panic, no
// honest timestamp may go back, the status must stay readable, and service must return once the thief has stopped.
func FuzzLyingServer(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		w := sim.NewWorld(sim.Setup{
			Size: sim.Size{Servers: 4, Groups: 3, Tenants: 6, Clients: 2},
			Seed: seed, Members: 4, Zones: 3, Lease: time.Duration(seed%2) * 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli, CompactBytes: 1,
		})
		w.Form()
		l := liar{w, rand.New(rand.NewPCG(seed, 7)), w.Primary(1)}
		l.self.Kill()
		for step := range 600 {
			m := &msg.Message{Cluster: w.Catalog().Cluster}
			l.fill(reflect.ValueOf(m).Elem().FieldByName(sim.Pick(l.random, "Renew", "Renew", "Renew", "Proposal", "Proposal", "Load", "Requests", "Replies", "Testimony", "ClockAnswer")))
			if m.Renew != nil && l.random.IntN(4) > 0 {
				m.Renew.Round, m.Renew.Completed, m.Renew.Ready = lease.Round(step+1), 0, true
			}
			for _, to := range w.Others(append(w.Clients[:2:2], l.self)...) {
				if l.random.IntN(4) > 0 {
					scene.Say(w, l.self, to, m)
				}
			}
			if step%100 == 0 {
				w.Submit(scene.Move(ids.GroupID(1+l.random.IntN(3)), ids.TenantID(1+l.random.IntN(6))), func(catalog.Outcome) {})
			}
			sim.Pick(l.random, w.Clients...).Call(ids.TenantID(1+l.random.IntN(6)), 1, time.Second)
			w.Run(sim.Pick(l.random, sim.Milli, 5*sim.Milli, 40*sim.Milli))
			if step%150 == 149 {
				checkReports(t, sim.Pick(l.random, w.Members...))
			}
		}
		var calls []*sim.Call
		for tenant := range ids.TenantID(6) {
			calls = append(calls, w.Clients[0].Call(tenant+1, 1, sim.RecoveryLimit))
		}
		w.Await(sim.RecoveryLimit+sim.Milli, func() bool { return len(sim.Where(calls, func(c *sim.Call) bool { return !c.Ended })) == 0 })
		for _, call := range calls {
			if call.Outcome != history.Issued && w.Failure == nil {
				t.Errorf("after the thief had stopped: %v", call.Call)
			}
		}
		if err := w.Verdict(); err != nil {
			t.Error(err)
		}
	})
}

// reporter is a simulated member as a page.Source.
type reporter struct{ *sim.Machine }

func (r reporter) Status() report.Status { return r.Member().Status(r.Perform) }

func (r reporter) Summary(server ids.Address) report.Status { return r.Status().Summary(server) }

func (r reporter) Outline(focus report.Focus) report.Status {
	return r.Member().Outline(r.Perform, focus)
}

func (r reporter) Activity(of report.Subject) report.Activity {
	return r.Member().Activity(r.Perform, of)
}

func (r reporter) BusiestGroups() []report.Usage { return r.Member().BusiestGroups(r.Perform) }

func checkReports(t *testing.T, m *sim.Machine) {
	r := reporter{m}
	for _, value := range []any{r.Status(), r.Activity(report.Subject{}), r.BusiestGroups(), r.Activity(report.Subject{Tenant: 1})} {
		if _, err := json.Marshal(value); err != nil {
			t.Errorf("a report cannot be sent: %v", err)
		}
	}
	for _, query := range []string{"", "tenant=1", "group=2", "server=server1:1", "find=%3Cscript%3Ex%3C/script%3E:1"} {
		response := httptest.NewRecorder()
		page.New(r).ServeHTTP(response, httptest.NewRequest("GET", "/?"+query, nil))
		if html := response.Body.String(); strings.Contains(html, "<script>x") || strings.Contains(html, "cannot be drawn") {
			t.Errorf("the page for %q is broken: %.200s", query, html)
		}
	}
}
