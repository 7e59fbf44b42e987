//go:build linux

package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// These steps give the largest commands that there are, and print the elections and failovers that came with them.

const commandTenants = 100_000

// large returns a step that does something under the load.
func large(do func()) func(time.Duration) {
	return func(after time.Duration) {
		takeWaits()
		w := watch()
		do()
		took := time.Since(w.began)
		time.Sleep(cmp.Or(after, time.Second))
		fmt.Printf("%.2f s; %s%s\n", took.Seconds(), takeWaits(), w.failovers())
	}
}

func randomTenants(n int) []tso.TenantID {
	list := make([]tso.TenantID, n)
	for i := range list {
		list[i] = randomTenant()
	}
	return list
}

func createInBulk() { createRandom(*bulk) }

// createAbove gives as many tenants an offset as can have one, and deletes them.
func createAbove() {
	list, above := randomTenants(commandTenants), tso.Timestamp(time.Now().Add(time.Hour).UnixMilli()<<18)
	_, err := operator.CreateTenants(ctx, admin.CreateOptions{Above: above}, list...)
	check(err)
	_, err = operator.DeleteTenants(ctx, admin.DeleteOptions{}, list...)
	check(err)
}

// mergeMost merges the last 4,095 groups. Together they may have 250,000 tenants.
func mergeMost() {
	var sources []admin.GroupID
	for id := *groups - 4094; id <= *groups; id++ {
		sources = append(sources, admin.GroupID(id))
	}
	check(operator.MergeGroups(ctx, admin.GroupID(*groups-4095), sources...))
}

// fallBehind pauses a follower until it needs a snapshot.
func fallBehind() {
	member := zone()[0]
	member.Pause()
	createRandom(10 * commandTenants)
	for range 500 { // More entries than a member keeps behind its snapshot.
		create(randomTenant())
	}
	createRandom(10 * commandTenants)
	member.Resume()
	time.Sleep(5 * time.Second)
}

// restore replaces the cluster by one from its backup. It must be the last step.
func restore(time.Duration) {
	backup, err := operator.Backup(ctx)
	check(err)
	file := filepath.Join(fleet.Dir(), "backup")
	check(os.WriteFile(file, backup, 0o600))
	stopLoad()
	takeWaits()
	strike(fleet.Processes(), (*cluster.Process).Kill)
	launch(filepath.Join(fleet.Dir(), "restored"))
	w := watch()
	_, err = operator.Restore(ctx, admin.RestoreOptions{OldClusterStopped: true, AdvancedTo: &admin.Advances{}}, file)
	check(err)
	awaitServers()
	fmt.Printf("%.2f s; %s\n", time.Since(w.began).Seconds(), w.after(time.Since(w.began)+2*time.Second).failovers())
}
