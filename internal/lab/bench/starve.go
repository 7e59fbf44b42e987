package bench

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// These faults leave processes alive but short of CPU, as a cgroup's quota or a busy host does.

// A starved process is stopped for starvedStop, runs for starvedRun, and so on.
const starvedStop, starvedRun = 70 * time.Millisecond, 30 * time.Millisecond

// starving returns the fault that starves some processes, all in step.
func starving(choose func(*faultEnv) []*cluster.Process) fault {
	return fault{balanced: true, sick: true, act: func(ctx context.Context, s *faultEnv) error {
		processes := choose(s)
		for end := Now() + s.lasts; Now() < end; {
			if err := pauseFor(ctx, starvedStop, processes); err != nil {
				return err
			}
			time.Sleep(starvedRun)
		}
		return nil
	}}
}

func (s *faultEnv) onlyVictim() []*cluster.Process { return []*cluster.Process{s.addVictim(s.victim)} }

func (s *faultEnv) onlyLeader() []*cluster.Process { return []*cluster.Process{s.leader} }

func (s *faultEnv) oneFollower() []*cluster.Process { return s.storeShare(2)[:1] }

// sixthOfServers makes victims of a sixth of the servers, rounded up, of which the victim is one.
func (s *faultEnv) sixthOfServers() []*cluster.Process {
	others := slices.DeleteFunc(s.cluster.Servers(), func(p *cluster.Process) bool { return p == s.victim })
	sixth := append(others[:len(others)/6], s.victim)
	for _, p := range sixth {
		s.addVictim(p)
	}
	return sixth
}

// healthyFailovers counts the failovers between two statuses whose servers were no victims.
func healthyFailovers(before, after cluster.Status, victims map[string]bool) int {
	count := int(after.FailoverCount - before.FailoverCount)
	for _, f := range after.Failovers[:min(count, len(after.Failovers))] {
		if victims[f.Server] {
			count--
		}
	}
	return count
}
