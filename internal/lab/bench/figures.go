package bench

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/lab/history"
)

// Figures are a run's named numbers, in the order they are printed. Versions are
// compared through these names: add to them, but never rename or redefine one.
type Figures []Figure

// Figure is a number whose name ends in its unit.
type Figure struct {
	Name  string
	Value json.Number
}

// String gives a "name value" line for each figure.
func (f Figures) String() string {
	var lines strings.Builder
	for _, figure := range f {
		fmt.Fprintln(&lines, figure.Name, figure.Value)
	}
	return lines.String()
}

// MarshalJSON gives one object, with the same names.
func (f Figures) MarshalJSON() ([]byte, error) {
	object := map[string]json.Number{}
	for _, figure := range f {
		object[figure.Name] = figure.Value
	}
	return json.Marshal(object)
}

// Value returns the figure with a name, or 0 if there is none.
func (f Figures) Value(name string) float64 {
	for _, figure := range f {
		if figure.Name == name {
			value, _ := figure.Value.Float64() // We wrote it ourselves.
			return value
		}
	}
	return 0
}

func (f *Figures) add(name string, integer any) {
	*f = append(*f, Figure{name, json.Number(fmt.Sprint(integer))})
}

func (f *Figures) addDecimal(name string, value float64) {
	*f = append(*f, Figure{name, json.Number(strconv.FormatFloat(value, 'f', 3, 64))})
}

func (f *Figures) addWait(name string, wait time.Duration) {
	f.addDecimal(name+"_ms", wait.Seconds()*1000)
}

// addCosts adds the costs per request, except those that could not be measured.
func (f *Figures) addCosts(before, after usage, requests float64) {
	f.addDecimal("messages_per_request", float64(after.messages-before.messages)/requests)
	f.addCost("client", before.client, after.client, requests)
	if after.server.cpu > 0 {
		f.addCost("server", before.server, after.server, requests)
	}
	if after.allocations > before.allocations {
		f.addDecimal("server_allocations_per_request", (after.allocations-before.allocations)/requests)
	}
	if after.store.cpu > 0 {
		f.addCost("store", before.store, after.store, requests)
	}
	if after.agent.cpu > 0 {
		f.addCost("agent", before.agent, after.agent, requests)
	}
}

func (f *Figures) addCost(kind string, before, after footprint, requests float64) {
	f.addDecimal(kind+"_cpu_us_per_request", (after.cpu-before.cpu).Seconds()*1e6/requests)
	f.add(kind+"_rss_mib", after.rss>>20)
}

func (r *run) figures(calls []history.Call) (f Figures) {
	timed := filter(calls, func(c history.Call) bool { return c.Due >= r.begin })
	s := summarize(timed)
	requests := float64(max(len(timed), 1))

	f.add("seed", r.Workload.Seed)
	f.add("requests", len(timed))
	f.add("unanswered", s.unanswered)
	f.add("answered_per_s", int(float64(len(timed)-s.unanswered)/(r.end-r.begin).Seconds()))
	f.add("sustained_per_s", int(float64(answeredBetween(calls, r.begin, r.end))/(r.end-r.begin).Seconds()))
	f.addWait("wait_p50", percentile(s.waits, 0.5))
	f.addWait("wait_p90", percentile(s.waits, 0.9))
	f.addWait("wait_p99", percentile(s.waits, 0.99))
	f.addWait("wait_p999", percentile(s.waits, 0.999))
	f.addWait("wait_max", percentile(s.waits, 1))
	f.add("late_tenant_seconds", lateTenantSeconds(timed, r.begin))
	f.addWait("send_lag_p50", percentile(s.lags, 0.5))
	f.addWait("send_lag_p99", percentile(s.lags, 0.99))
	f.add("client_collections", r.after.collections-r.before.collections)
	f.addCosts(r.before, r.after, requests)
	if r.traffic != nil {
		f.addTraffic(*r.traffic, r.after.relay-r.before.relay, requests)
	}
	if r.injections != nil {
		f = append(f, faultFigures(r.injections, timed, r.ownServers)...)
	} else if r.cluster != nil {
		f.add("needless_failovers", r.failovers)
	}
	return f
}

// answeredBetween counts the answers that came in a period, whenever their requests were due.
func answeredBetween(calls []history.Call, from, to time.Duration) (n int) {
	for _, c := range calls {
		if c.Outcome == history.Issued && c.Received >= from && c.Received < to {
			n++
		}
	}
	return n
}

func (r *run) partFigures(part Part) (f Figures) {
	s := summarize(filter(part.Calls, func(c history.Call) bool { return c.Due >= r.begin }))
	f.add(part.Name+"_requests", len(s.waits))
	f.add(part.Name+"_unanswered", s.unanswered)
	f.addWait(part.Name+"_wait_p50", percentile(s.waits, 0.5))
	f.addWait(part.Name+"_wait_p99", percentile(s.waits, 0.99))
	f.addWait(part.Name+"_wait_p999", percentile(s.waits, 0.999))
	f.addWait(part.Name+"_wait_max", percentile(s.waits, 1))
	return f
}

// faultWaits holds the longest waits around one injection: before it, for the victim's tenants, for the other
// tenants, and since the store's majority returned.
type faultWaits struct{ steady, victim, others, recovery time.Duration }

func (s *injection) longestWaits(calls []history.Call, counts func(history.Call) bool) (w faultWaits) {
	for _, c := range calls {
		longest := &w.others
		switch {
		case c.Due < s.steadyFrom || c.Due >= s.until || !counts(c):
			continue
		case c.Received < s.at:
			longest = &w.steady
		case s.tenants[c.Tenant]:
			longest = &w.victim
		}
		*longest = max(*longest, c.Wait())
		if s.restoredAt != 0 {
			w.recovery = max(w.recovery, c.Received-max(c.Due, s.restoredAt))
		}
	}
	return w
}

// backlog returns the time from the first answer to a waiting call of the victim's tenants until the last. It
// skips calls that were due just as the fault began, since the victim may still have answered them.
func (s *injection) backlog(calls []history.Call) time.Duration {
	const injectionTakes = 20 * time.Millisecond
	first, last := never, time.Duration(0)
	for _, c := range calls {
		if c.Due >= s.at+injectionTakes && c.Received-s.at < first && s.tenants[c.Tenant] {
			first = c.Received - s.at
		}
	}
	for _, c := range calls {
		if c.Due >= s.at && c.Due-s.at <= first && s.tenants[c.Tenant] {
			last = max(last, c.Received-s.at)
		}
	}
	return max(last-first, 0)
}

// faultFigures compares the waits during the fault with the waits before it. Each figure is the longest wait of a
// trial, given for the worst trial and for the median one. Clients that depend on one server, and whose server is a
// victim, have a figure of their own, and count toward no other.
func faultFigures(injections []*injection, timed []history.Call, ownServers map[uint32]string) (f Figures) {
	trials, needless := map[string][]time.Duration{}, 0
	for _, s := range injections {
		attached := func(c history.Call) bool { return s.victims[ownServers[c.Client]] }
		w := s.longestWaits(timed, func(c history.Call) bool { return !attached(c) })
		own := s.longestWaits(timed, attached)
		trials["own_server"] = append(trials["own_server"], max(own.victim, own.others))
		for name, wait := range map[string]time.Duration{"steady": w.steady, "victim": w.victim, "others": w.others, "restored": w.recovery} {
			trials[name] = append(trials[name], wait)
		}
		trials["backlog"] = append(trials["backlog"], s.backlog(timed))
		needless += s.needless
	}
	f.add("victim_primaries", injections[0].primaries)
	f.add("victim_tenants", len(injections[0].tenants))
	names := []string{"steady", "victim", "others"}
	if len(ownServers) > 0 {
		names = append(names, "own_server")
	}
	if len(injections) > 1 {
		names = append(names, "backlog")
	}
	if injections[0].restoredAt != 0 {
		names = append(names, "restored") // Counted from the store's return.
	}
	for _, name := range names {
		slices.Sort(trials[name])
		f.addWait(name+"_longest_wait", percentile(trials[name], 1))
		if len(injections) > 1 {
			f.addWait(name+"_median_trial", percentile(trials[name], 0.5))
		}
	}
	f.add("needless_failovers", needless)
	return f
}

func filter(calls []history.Call, keep func(history.Call) bool) []history.Call {
	return slices.DeleteFunc(slices.Clone(calls), func(c history.Call) bool { return !keep(c) })
}
