package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso"
)

// Some episodes have a second cell, east, to and from which tenants travel. Every Go client and agent is given both cells. This
// file has the travelers' callers, and the judge of their waits. Their order is judged like any tenant's.

const (
	west, east = "west", "east"

	firstTraveler = 5001
	travelerCount = 12
	namesake      = 6001 // Each cell has a tenant of this ID.
)

func (l *load) travelSources(ctx context.Context) []source {
	each := func(kind string, rate float64, callers ...caller) source {
		var all []caller
		for _, one := range callers {
			all = append(all, slices.Repeat([]caller{one}, travelerCount)...)
		}
		return source{kind, rate, all, func(i int) uint64 { return firstTraveler + uint64(i%travelerCount) }}
	}
	agent := l.Agents[0]
	sources := []source{
		each("go", 120, l.goClient(ctx), l.goClient(ctx), l.goClient(ctx, tso.WithStreamsOnly())),
		each(byFrames, 20, l.searcher(l.framer(agent).reserve, agentTimeout, []string{agent})),
	}
	var probes []caller
	for _, p := range protocols {
		sources = append(sources, each("agent-"+p.name, 10, l.searcher(p.dial(nil, agentTimeout), agentTimeout, l.Agents[1:2])))
	}
	ask := protocols[0].dial(clientTLS(l.Certificates), probeTimeout)
	for _, server := range slices.Concat(l.Servers, l.EastServers) {
		probes = append(probes, onlyValues(probe(ask, server)))
	}
	both := l.dial(ctx)
	askNamesake := func(ctx context.Context, c *call) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		reserving(func(ctx context.Context, tenant tso.TenantID, count int) (tso.Timestamp, error) {
			first, err := both.Reserve(ctx, tenant, count)
			if errors.Is(err, tso.ErrNamesakes) {
				cancel() // It is a refusal, like the end of the call's time.
			}
			return first, err
		})(ctx, c)
	}
	return append(sources, each("probe-cells", 40, probes...), source{"probe-namesake", 5, []caller{askNamesake}, func(int) uint64 { return namesake }})
}

// onlyValues is for a probe of one cell, which may truly say that a traveler is unknown there, or has left.
func onlyValues(ask caller) caller {
	return func(ctx context.Context, c *call) {
		ask(ctx, c)
		if c.Outcome != issued {
			c.Outcome = refused
		}
	}
}

func (r *record) travels(tenant uint64) bool {
	return r.cells != nil && tenant >= firstTraveler && tenant < firstTraveler+travelerCount
}

// judgeTravels holds travelers to the 10 s. One whose last transfer was confirmed needs only its own cell. Any other needs both, and
// the link between them.
func (j *judge) judgeTravels() {
	for i := range j.calls {
		c := &j.calls[i]
		if !j.travels(c.Tenant) || waitPromise(c.Kind) == "" {
			continue
		}
		var longest, stretch span
		for n, s := range j.states {
			during := span{max(s.at, c.Began), min(j.endOf(n), c.Done)}
			if during.from > during.to {
				continue
			}
			if !j.owesTraveler(&s, c, during) {
				stretch = span{}
				continue
			}
			if stretch == (span{}) {
				stretch = during
			}
			stretch.to = during.to
			if stretch.to-stretch.from > longest.to-longest.from {
				longest = stretch
			}
		}
		wait := longest.to - longest.from
		j.waits[travelWait] = max(j.waits[travelWait], wait.Seconds())
		j.waits[waitPromise(c.Kind)] = max(j.waits[waitPromise(c.Kind)], wait.Seconds())
		j.count(travelWait, wait <= promisedWait, func() string {
			return fmt.Sprintf("waited %.1f s from %.1f s, with all that it needed in reach: %v", wait.Seconds(), longest.from.Seconds(), c)
		})
	}
}

// owesTraveler reports whether a majority and a server of each cell that a call needs were running, and all linked. Each cell has
// three servers, so any of them is in the tenant's group.
func (j *judge) owesTraveler(s *state, c *call, during span) bool {
	if waitPromise(c.Kind) == agentWait && slices.Contains(s.down, c.Machine+agentSuffix) {
		return false
	}
	home, settled := j.settled(fact{"cell", c.Tenant}, during.from, during.to)
	party := []string{c.Machine}
	for name, machines := range j.cells {
		if settled != nil && name != home {
			continue
		}
		isMember := func(m string) bool { return m[0] == 'm' }
		running := those(machines, func(m string) bool { return !slices.Contains(s.down, m) })
		members := len(those(running, isMember))
		if 2*members <= len(those(machines, isMember)) || members == len(running) {
			return false
		}
		party = append(party, running...)
	}
	return (&state{down: s.down, cuts: s.cuts}).together(party)
}
