// Command seals times a tenant's calls through handovers and splits of its group, beside one slow process.
//
//	go run ./experiments/seals PATH_OF_TSO [CASE...]
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

const trials = 9

// A trial is one change.
type trial struct {
	*cluster.Cluster
	leader, follower, primary *cluster.Process
}

func only(p *cluster.Process) []string { return []string{p.Address} }

// Each case begins a slowness, and returns what ends it.
var cases = map[string]func(trial) (heal func()){
	"calm": func(trial) func() { return func() {} },
	// A follower's link to the leader is slow, and its grants are not.
	"member": func(t trial) func() {
		return t.Network().Impair(only(t.follower), only(t.leader), cluster.Condition{Delay: 150 * time.Millisecond})
	},
	// A follower is late to apply the log.
	"behind": func(t trial) func() {
		return t.Network().Impair(only(t.leader), only(t.follower), cluster.Condition{Delay: 150 * time.Millisecond})
	},
	// The primary's connections from the store are stuck.
	"deltas": func(t trial) func() {
		return t.Network().Impair(t.Store(), only(t.primary), cluster.Condition{NoStreams: true})
	},
	"queue": func(t trial) func() {
		return t.Network().Impair(t.Network().Others(t.primary.Address), only(t.primary), cluster.Condition{Delay: 80 * time.Millisecond})
	},
	"stalls": func(t trial) func() {
		return repeat(func() {
			t.primary.Pause()
			time.Sleep(80 * time.Millisecond)
			t.primary.Resume()
			time.Sleep(time.Millisecond)
		})
	},
}

func repeat(do func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			do()
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: seals PATH_OF_TSO [CASE...]")
	}
	names := os.Args[2:]
	if len(names) == 0 {
		names = []string{"calm", "member", "behind", "deltas", "queue", "stalls"}
	}
	for _, name := range names {
		for _, split := range []bool{false, true} {
			waits := run(os.Args[1], cases[name], split)
			slices.Sort(waits)
			fmt.Printf("%-7s split=%-5t longest waits %v\n", name, split, waits)
		}
	}
}

// run returns the longest wait in each trial.
func run(binary string, slowDown func(trial) func(), split bool) (waits []time.Duration) {
	ctx := context.Background()
	c := assert.Must(cluster.Start(ctx, cluster.Config{Binary: binary, Servers: 3, Network: true, Lease: 250 * time.Millisecond}))
	defer c.Close()
	if err := c.Init(ctx, 1, 2); err != nil {
		log.Panic(err)
	}
	assert.Must(c.Run(ctx, "balancer", "pause"))
	client := assert.Must(tso.Dial(ctx, c.Store()))
	defer client.Close()
	last := assert.Must(client.Next(ctx, 1))
	for i := range trials {
		status := assert.Must(c.Status(ctx))
		t := trial{Cluster: c, leader: c.Process(status.Store.Leader), primary: c.Process(status.Group(1).Primary)}
		t.follower = without(c.Members(), t.leader)[i%3]
		var longest time.Duration
		stop := repeat(func() {
			began := time.Now()
			next := assert.Must(client.Next(ctx, 1))
			assert.That(next > last, "a timestamp went back")
			last, longest = next, max(longest, time.Since(began))
			time.Sleep(time.Millisecond)
		})
		command := []string{"group", "handover", "1", "--to", without(c.Servers(), t.primary)[0].Address}
		if split {
			command = []string{"group", "split", "1", "--tenants", "1"}
		}
		heal := slowDown(t)
		assert.Must(c.Run(ctx, append(command, "--store", t.leader.Address)...))
		time.Sleep(500 * time.Millisecond)
		heal()
		stop()
		if split {
			assert.Must(c.Run(ctx, "group", "merge", fmt.Sprint(assert.Must(c.Status(ctx)).GroupOf(1).ID), "--into", "1"))
		}
		waits = append(waits, longest.Round(time.Millisecond))
		time.Sleep(500 * time.Millisecond)
	}
	return waits
}

func without(all []*cluster.Process, one *cluster.Process) []*cluster.Process {
	return slices.DeleteFunc(slices.Clone(all), func(p *cluster.Process) bool { return p == one })
}
