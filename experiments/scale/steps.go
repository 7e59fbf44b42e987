//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// A step may be given a length, as in rest=10s.
var steps = map[string]func(time.Duration){
	"settle":   settle,
	"rest":     func(d time.Duration) { measure(cmp.Or(d, 3*time.Second)) },
	"kill":     func(d time.Duration) { lose(nextServer(), (*cluster.Process).Kill, d) },
	"pause":    func(d time.Duration) { lose(nextServer(), (*cluster.Process).Pause, d) },
	"zone":     func(d time.Duration) { lose(zone(), (*cluster.Process).Kill, cmp.Or(d, 3*time.Second)) },
	"dark":     func(d time.Duration) { lose(zone(), (*cluster.Process).Pause, cmp.Or(d, 3*time.Second)) },
	"return":   bringBack,
	"blackout": blackout,
	"commands": commands,
	"churn":    churn,
	"bulk":     large(createInBulk),
	"above":    large(createAbove),
	"merge":    large(mergeMost),
	"behind":   large(fallBehind),
	"restore":  restore,
}

func settle(lasts time.Duration) {
	w := watch().after(cmp.Or(lasts, 5*time.Second))
	fmt.Println(takeWaits() + w.failovers())
}

// measure prints what the fleet costs for some time.
func measure(lasts time.Duration) {
	var profiling sync.WaitGroup
	var members, servers string
	if *functions > 0 {
		profiling.Go(func() { members = "\n leader:" + profile([]*cluster.Process{leader()}, lasts) })
		profiling.Go(func() { servers = "\n servers:" + profile(fleet.Servers()[:min(40, len(fleet.Servers()))], lasts) })
	}
	w := watch()
	cpu := w.after(lasts).cpu()
	profiling.Wait()
	leases := []int64{}
	var summary cluster.Status
	text, err := fleet.Run(ctx, "server", "list", "--json")
	check(err)
	check(json.Unmarshal([]byte(text), &summary))
	for _, s := range summary.Servers {
		leases = append(leases, s.LeaseMS)
	}
	slices.Sort(leases)
	fmt.Printf("%s%s; lease %d; MiB %d and %d; %s%s%s\n", takeWaits(), cpu, leases[len(leases)/2],
		fleet.Servers()[0].RSS()>>20, fleet.Members()[0].RSS()>>20, w.failovers(), members, servers)
}

func status() admin.Status {
	s, err := operator.Status(ctx)
	check(err)
	return s
}

func leader() *cluster.Process {
	for {
		for _, m := range status().Members {
			if m.State == "leader" {
				return fleet.Process(m.Address)
			}
		}
	}
}

var struck int

func nextServer() []*cluster.Process {
	struck++
	return fleet.Servers()[struck : struck+1]
}

// zone returns the servers and members of a zone in which the store's leader is not.
func zone() (victims []*cluster.Process) {
	lost := (slices.Index(fleet.Members(), leader()) + 1) % 3
	for i, p := range fleet.Processes() {
		if i%3 == lost {
			victims = append(victims, p)
		}
	}
	return victims
}

// lose strikes some processes, while up to 30 of their tenants get 1,000 calls a second.
func lose(victims []*cluster.Process, how func(*cluster.Process), lasts time.Duration) {
	var theirs []tso.TenantID
	led := tenantsByServer()
	for _, p := range victims {
		theirs = append(theirs, led[p.Address]...)
	}
	if theirs == nil {
		fmt.Println("the victim leads no group")
		return
	}
	rand.Shuffle(len(theirs), func(i, j int) { theirs[i], theirs[j] = theirs[j], theirs[i] })
	stop := repeat(1000, func() { call("victim", theirs[rand.IntN(min(len(theirs), 30))]) })
	time.Sleep(time.Second)
	takeWaits()
	w := &window{began: time.Now()}
	strike(victims, how)
	w.after(cmp.Or(lasts, time.Second))
	stop()
	fmt.Println(takeWaits() + w.failovers())
	strike(victims, (*cluster.Process).Kill)
}

// bringBack starts all that has been lost.
func bringBack(time.Duration) {
	w := watch()
	for _, p := range fleet.Processes() {
		if !p.Running() {
			check(p.Start())
		}
	}
	awaitServers()
	fmt.Printf("alive after %.1f s; %s%s\n", time.Since(w.began).Seconds(), takeWaits(), w.failovers())
}

func blackout(lasts time.Duration) {
	takeWaits()
	w := &window{began: time.Now()}
	strike(fleet.Members(), (*cluster.Process).Kill)
	w.after(cmp.Or(lasts, time.Second))
	for _, p := range fleet.Members() {
		check(p.Start())
	}
	fmt.Println(takeWaits() + w.timeline("member started", "restarting", "a leader", "proven", "registered", "primary", "begins"))
}

func create(tenant tso.TenantID) {
	timed("command", func(ctx context.Context) error {
		_, err := operator.CreateTenants(ctx, admin.CreateOptions{}, tenant)
		return err
	})
}

// commands has one caller create tenants, each after the last.
func commands(lasts time.Duration) {
	w, done := watch(), 0
	for ; time.Since(w.began) < cmp.Or(lasts, 2*time.Second); done++ {
		create(randomTenant())
	}
	fmt.Printf("%.0f a second; %s; %s\n", float64(done)/time.Since(w.began).Seconds(), w.cpu(), takeWaits())
}

// churn creates tenants one by one, and deletes each a second later.
func churn(lasts time.Duration) {
	stop := repeat(*births, func() {
		tenant := randomTenant()
		create(tenant)
		time.Sleep(time.Second)
		timed("command", func(ctx context.Context) error {
			_, err := operator.DeleteTenants(ctx, admin.DeleteOptions{MustExist: true}, tenant)
			return err
		})
	})
	time.Sleep(1500 * time.Millisecond)
	measure(cmp.Or(lasts, 3*time.Second))
	stop()
	time.Sleep(1500 * time.Millisecond)
	takeWaits()
}
