package chaos

import (
	"context"
	"os"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// replaceMember replaces a member by one at a new address, while the episode's other faults go on. If the member is to
// be dead, it first loses its process and its disk. An episode has one replacement at most.
func (s *stage) replaceMember(victims []string, dead bool) *Fault {
	// A dead member counts as a bad disk. A strict store that had to restart without it would wait for ever.
	dead = dead && !s.Strict && s.badDisks < s.spare()
	if s.replacing {
		return nil
	}
	f := s.onProcesses(victims, func(ctx context.Context, p *cluster.Process, _ func()) error {
		if dead {
			p.Kill()
			if err := os.RemoveAll(p.DataDir); err != nil {
				return err
			}
		}
		return s.cluster.ReplaceMember(ctx, p)
	})
	if f == nil {
		return nil
	}
	s.replacing = true
	if dead {
		s.badDisks++
	} else {
		f.Impaired = nil
	}
	return f
}

// memberships returns the sets of members that an episode has passed through, given those before and after it.
// Six have no seat for both the old member and the new. Four remove the old one first only if it is dead, and a majority of those
// before that is then a majority of those in between.
func memberships(before, after []string) [][]string {
	between := append(without(after, before), before...)
	if len(before) == cluster.MaxMembers {
		between = without(before, without(before, after))
	}
	return [][]string{before, between, after}
}
