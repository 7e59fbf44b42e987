package bench

import (
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// usage is what a run has consumed up to some moment.
type usage struct {
	messages                     uint64
	collections                  int64 // Garbage collections in this process.
	client, server, store, agent footprint
	allocations                  float64       // By the servers.
	relay                        time.Duration // The CPU time of the network between zones, which runs in this process.
}

// footprint is the consumption of all processes of one kind.
type footprint struct {
	cpu time.Duration // Summed.
	rss int64         // The resident memory of the largest process, in bytes.
}

func (r *run) readUsage(load *Load) usage {
	u := usage{messages: load.Messages(), collections: collections()}
	u.client.cpu, _ = cluster.OwnUsage()
	u.client.rss = r.clientRSS
	if r.cluster != nil {
		u.relay = r.cluster.RelayCPU()
		u.client.cpu -= u.relay
	}
	if r.Scrape != "" {
		u.server, u.allocations = scrape(r.Scrape)
	}
	if r.cluster != nil {
		for _, p := range r.cluster.Servers() {
			_, allocations := scrape(p.Address)
			u.allocations += allocations
		}
		u.server, u.store = footprintOf(r.cluster.Servers()), footprintOf(r.cluster.Members())
		u.agent = footprintOf(r.cluster.Agents())
	}
	return u
}

func footprintOf(processes []*cluster.Process) (f footprint) {
	for _, p := range processes {
		f.cpu += p.CPUTime()
		f.rss = max(f.rss, p.RSS())
	}
	return f
}
