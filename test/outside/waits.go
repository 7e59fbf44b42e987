package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// Service is owed to a call for as long as its own machine, one server of its tenant's group and one majority of the
// store all run and can exchange messages with one another. Nothing else is an excuse.

type span struct{ from, to time.Duration }

// A path is from a client machine, or the agents on it, to a server.
type path struct {
	client, server string
	agent          bool
}

func (j *judge) judgeWaits() {
	type wait struct {
		*call
		span
		server string
	}
	spans := map[path][]span{}
	var waits []wait
	panicked := map[string]bool{} // Machines on which one of TiKV's clients stopped at a breach of order.
	for _, c := range j.calls {
		panicked[c.Machine] = panicked[c.Machine] || c.Outcome == fellBack
	}
	for i := range j.calls {
		w := wait{call: &j.calls[i]}
		promise := waitPromise(w.Kind)
		if promise == "" || j.travels(w.Tenant) || strings.HasSuffix(w.Kind, "pd") && panicked[w.Machine] {
			continue
		}
		if w.Done-w.Began < 100*time.Millisecond {
			j.count(promise, true, nil)
			continue
		}
		for _, server := range j.serversDuring(w.call) {
			p := path{w.Machine, server, promise == agentWait}
			if _, known := spans[p]; !known {
				spans[p] = j.reachable(p)
			}
			for _, s := range spans[p] {
				s = span{max(s.from, w.Began), min(s.to, w.Done)}
				if s.to-s.from > w.to-w.from && j.inGroup(server, w.Tenant, s.from) {
					w.span, w.server = s, server
				}
			}
		}
		j.waits[promise] = max(j.waits[promise], (w.to - w.from).Seconds())
		waits = append(waits, w)
	}
	slices.SortFunc(waits, func(a, b wait) int { return cmp.Compare(b.to-b.from, a.to-a.from) })
	for _, w := range waits {
		j.count(waitPromise(w.Kind), w.to-w.from <= promisedWait, func() string {
			return fmt.Sprintf("waited %.1f s from %.1f s, with a majority and %s reachable: %v", (w.to - w.from).Seconds(), w.from.Seconds(), w.server, w.call)
		})
	}
}

// judgeCrowd holds each Go client's wait beside a crowd of readers to the longest without them, and 50 ms.
func (j *judge) judgeCrowd() {
	during := func(s span) []call {
		return those(j.calls, func(c call) bool { return c.Kind == "go" && c.Began > s.from && c.Began < s.to })
	}
	if j.crowded == (span{}) {
		return
	}
	var usual time.Duration
	for _, c := range during(j.quiet) {
		usual = max(usual, c.Done-c.Began)
	}
	for _, c := range during(j.crowded) {
		j.count(readersAreFree, c.Done-c.Began <= usual+50*time.Millisecond, func() string {
			return fmt.Sprint(&c, " waited ", c.Done-c.Began, "; without readers none waited over ", usual)
		})
	}
}

// around returns the samples from the last before some time to the first after it.
func (j *judge) around(from, to time.Duration) []sample {
	after := func(t time.Duration) int {
		return sort.Search(len(j.samples), func(i int) bool { return j.samples[i].sent > t })
	}
	return j.samples[max(after(from)-1, 0):min(after(to)+1, len(j.samples))]
}

func (j *judge) serversDuring(c *call) (servers []string) {
	for _, s := range j.around(c.Began, c.Done) {
		if g := s.groups[c.Tenant]; g != nil {
			servers = append(servers, g.Members...)
		}
	}
	slices.Sort(servers)
	return slices.Compact(servers)
}

// inGroup reports whether a server was in a tenant's group, by the samples on both sides of a moment.
func (j *judge) inGroup(server string, tenant uint64, at time.Duration) bool {
	return !slices.ContainsFunc(j.around(at, at), func(s sample) bool {
		return s.groups[tenant] == nil || !slices.Contains(s.groups[tenant].Members, server)
	})
}

// reachable returns the times throughout which a path's ends and some one majority were all linked.
func (r *record) reachable(p path) (spans []span) {
	var members []string
	for _, s := range r.states {
		members = append(members, slices.Concat(s.stores...)...)
	}
	members = slices.Compact(slices.Sorted(slices.Values(members)))
	for subset := range 1 << len(members) {
		party := []string{p.client, p.server}
		for i, member := range members {
			if subset>>i&1 == 1 {
				party = append(party, member)
			}
		}
		open := false
		for i, s := range r.states {
			together := s.together(party) && !(p.agent && slices.Contains(s.down, p.client+agentSuffix))
			if together && !open {
				spans = append(spans, span{from: s.at})
			}
			open = together
			if open {
				spans[len(spans)-1].to = r.endOf(i)
			}
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	return slices.Compact(spans)
}

// together reports whether some machines are all linked, and include a majority of the store's seats.
func (s *state) together(party []string) bool {
	for _, store := range s.stores {
		if 2*len(those(store, func(m string) bool { return slices.Contains(party, m) })) <= seats(len(store)) {
			return false
		}
	}
	for i, a := range party {
		if slices.ContainsFunc(party[i:], func(b string) bool { return !s.linked(a, b) }) {
			return false
		}
	}
	return true
}
