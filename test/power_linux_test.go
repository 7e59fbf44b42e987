package test

import (
	"strings"
	"testing"
	"time"
)

// The servers lose power too, so only the members' disks can remember anything.
func TestWhatWasAcknowledgedSurvivesAPowerCutEverywhere(t *testing.T) {
	const newcomer = 1000
	r := startFaulty(t, shape{})
	r.run("tenant create %d --group 1", newcomer)
	r.serves(newcomer)
	r.run("tenant move %d --to 2", newcomer)

	r.outage(func() {
		r.cutPower(r.Processes()...)
		r.powerOn(r.Processes()...)
	})

	r.serves(newcomer)
	r.expectIn(2, newcomer)
}

// A member that acknowledges a save too early does so only once, since that save then hangs. Now and then another
// entry is saved just before the test's command and hides the bug, so the test runs on several clusters.
func TestNothingIsAcknowledgedWhileMostDisksHang(t *testing.T) {
	t.Parallel()
	for i, name := range []string{"first", "second", "third", "fourth"} {
		t.Run(name, func(t *testing.T) {
			if i > 0 {
				longTest(t)
			}
			createWhileMostDisksHang(t)
		})
	}
}

// The disks that work are one short of a majority, so that a single early acknowledgement shows.
func createWhileMostDisksHang(t *testing.T) {
	r := startFaulty(t, shape{})
	followers := without(r.Members(), r.leader())[majorityOf(r.Members())-2:]

	r.outage(func() {
		for _, p := range followers {
			r.machines[p].HangDisk(true)
		}
		if _, err := r.Run(deadline(t, 2*time.Second), "tenant", "create", "1000"); err == nil {
			t.Error("a tenant was created though too few disks could hold it")
		}
		r.cutPower(r.Processes()...)
		for _, p := range followers {
			r.machines[p].HangDisk(false)
		}
		r.powerOn(r.Processes()...)
	})
}

func TestStatusNamesAHungDiskUntilItSavesAgain(t *testing.T) {
	longTest(t)
	r := startFaulty(t, shape{})
	hung := without(r.Members(), r.leader())[0]
	named := func() bool {
		said, _ := r.Run(deadline(t, patience), "status")
		return strings.Contains(said, "Cannot save: store member "+hung.Address+".")
	}
	r.outage(func() {
		r.machines[hung].HangDisk(true)
		eventually(t, "the status names the hung disk", named)
		r.machines[hung].HangDisk(false)
		eventually(t, "the status names it no longer", func() bool { return !named() })
	})
}
