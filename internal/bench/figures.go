package bench

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/history"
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
	f.addWait("wait_p50", percentile(s.waits, 0.5))
	f.addWait("wait_p99", percentile(s.waits, 0.99))
	f.addWait("wait_p999", percentile(s.waits, 0.999))
	f.addWait("wait_max", percentile(s.waits, 1))
	f.addWait("send_lag_p50", percentile(s.lags, 0.5))
	f.addWait("send_lag_p99", percentile(s.lags, 0.99))
	f.add("client_collections", r.after.collections-r.before.collections)
	f.addDecimal("messages_per_request", float64(r.after.messages-r.before.messages)/requests)
	f.addCost("client", r.before.client, r.after.client, requests)
	if r.cluster != nil {
		f.addCost("server", r.before.server, r.after.server, requests)
		f.addCost("store", r.before.store, r.after.store, requests)
	}
	if r.strike != nil {
		f = append(f, r.strike.figures(timed)...)
	}
	return f
}

// figures sets the waits that the fault could have touched against those before it.
func (s *strike) figures(timed []history.Call) (f Figures) {
	steady := history.LongestWaits(filter(timed, func(c history.Call) bool { return c.Received < s.at }))
	struck := history.LongestWaits(filter(timed, func(c history.Call) bool { return c.Received >= s.at }))
	f.add("victim_primaries", s.primaries)
	f.add("victim_tenants", len(s.tenants))
	f.addWait("steady_longest_wait", steady.Longest().Wait())
	f.addWait("victim_longest_wait", struck.LongestAmong(func(t uint64) bool { return s.tenants[t] }).Wait())
	f.addWait("others_longest_wait", struck.LongestAmong(func(t uint64) bool { return !s.tenants[t] }).Wait())
	return f
}

func filter(calls []history.Call, keep func(history.Call) bool) []history.Call {
	return slices.DeleteFunc(slices.Clone(calls), func(c history.Call) bool { return !keep(c) })
}
