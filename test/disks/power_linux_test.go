package disks

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/test/rig"
)

// The servers lose power too, so only the members' disks can remember anything.
func TestWhatWasAcknowledgedSurvivesAPowerCutEverywhere(t *testing.T) {
	const newcomer = 1000
	r := rig.StartFaulty(t, rig.Shape{})
	r.Operate("tenant create %d --group 1", newcomer)
	r.Serves(newcomer)
	r.Operate("tenant move %d --to 2", newcomer)

	r.Outage(func() {
		r.CutPower(r.Processes()...)
		r.PowerOn(r.Processes()...)
	})

	r.Serves(newcomer)
	r.ExpectIn(2, newcomer)
}

// A member that acknowledges a save too early does so only once, since that save then hangs. Now and then another
// entry is saved just before the test's command and hides the bug, so the test runs on several clusters.
func TestNothingIsAcknowledgedWhileMostDisksHang(t *testing.T) {
	t.Parallel()
	for i, name := range []string{"first", "second", "third", "fourth"} {
		t.Run(name, func(t *testing.T) {
			if i > 0 {
				rig.LongTest(t)
			}
			createWhileMostDisksHang(t)
		})
	}
}

// The disks that work are one short of a majority, so that a single early acknowledgement shows.
func createWhileMostDisksHang(t *testing.T) {
	r := rig.StartFaulty(t, rig.Shape{})
	followers := rig.Without(r.Members(), r.Leader())[rig.MajorityOf(r.Members())-2:]

	r.Outage(func() {
		for _, p := range followers {
			r.Machines[p].HangDisk(true)
		}
		if _, err := r.Run(rig.Deadline(t, 2*time.Second), "tenant", "create", "1000"); err == nil {
			t.Error("a tenant was created though too few disks could hold it")
		}
		r.CutPower(r.Processes()...)
		for _, p := range followers {
			r.Machines[p].HangDisk(false)
		}
		r.PowerOn(r.Processes()...)
	})
}

func TestStatusNamesAHungDiskUntilItSavesAgain(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartFaulty(t, rig.Shape{})
	hung := rig.Without(r.Members(), r.Leader())[0]
	named := func() bool {
		said, _ := r.Run(rig.Deadline(t, rig.Patience), "status")
		return strings.Contains(said, "Cannot save: store member "+hung.Address+".")
	}
	r.Outage(func() {
		r.Machines[hung].HangDisk(true)
		rig.Eventually(t, "the status names the hung disk", named)
		r.Machines[hung].HangDisk(false)
		rig.Eventually(t, "the status names it no longer", func() bool { return !named() })
	})
}
