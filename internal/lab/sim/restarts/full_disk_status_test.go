package restarts

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func saveProblems(m *sim.Machine) []string {
	return slices.DeleteFunc(m.Member().Status(m.Perform).Problems, func(p string) bool { return !strings.HasPrefix(p, "Cannot save") })
}

// The guide to an upgrade takes "All is well" to mean that a member may be stopped.
func TestStatusNamesAMemberThatCannotSave(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(4))
	full := s.Followers()[0]
	full.HangDisk()
	s.Run(10 * time.Second)
	for _, reporter := range []*sim.Machine{s.Leader(), full} {
		said := saveProblems(reporter)
		if len(said) != 1 || !strings.HasPrefix(said[0], "Cannot save: store member "+string(full.Address)+".") {
			t.Errorf("%v has saved nothing for 10 s, and %v says %q", full, reporter, said)
		}
	}
}

// A member's heartbeat also puts its disk in doubt while that only awaits its test.
func TestStatusBlamesNoDiskThatIsOnlySlowOrHasJustRestarted(t *testing.T) {
	s := scene.NewStory(t, scene.WithMembers(4))
	watch := func() {
		for range 200 {
			s.Run(50 * time.Millisecond)
			for _, m := range s.Members {
				if said := saveProblems(m); len(said) > 0 {
					t.Fatalf("%v says %q", m, said)
				}
			}
		}
	}
	s.Followers()[0].SlowDisk(1500 * time.Millisecond)
	watch()
	for _, m := range s.Members {
		m.Kill()
	}
	for _, m := range s.Members {
		m.Start()
	}
	watch()
}
