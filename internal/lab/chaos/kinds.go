package chaos

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// kind is a kind of fault.
type kind struct {
	name, family string
	outage       bool                // No service is owed during the fault, so there is no point in making it long.
	stage        func(*stage) *Fault // Returns nil if the episode's other faults leave no victim.
}

var (
	clientsOnly = []string{cluster.Clients}
	lossy       = cluster.Condition{Loss: 0.05, Jitter: 5 * time.Millisecond}
	slow        = cluster.Condition{Delay: 10 * time.Millisecond, Jitter: 20 * time.Millisecond}
	severe      = cluster.Condition{Loss: 0.4, Delay: 50 * time.Millisecond, Jitter: 2 * time.Second}
)

var kinds = []kind{
	{"kill-primary", "kill", false, func(s *stage) *Fault { return s.kill(s.primary()) }},
	{"kill-two-servers", "kill", false, func(s *stage) *Fault { return s.kill(s.group()[:2]) }},
	{"kill-leader", "kill", false, func(s *stage) *Fault { return s.kill(s.leader()) }},
	{"kill-minority", "kill", false, func(s *stage) *Fault { return s.kill(s.minority()) }},
	{"kill-group", "kill", true, func(s *stage) *Fault { return s.kill(s.group()) }},
	{"kill-majority", "kill", true, func(s *stage) *Fault { return s.kill(s.majority()) }},
	{"kill-store", "kill", true, func(s *stage) *Fault { return s.kill(s.members) }},
	{"kill-all", "kill", true, func(s *stage) *Fault { return s.kill(s.processes()) }},
	{"term-primary", "kill", false, func(s *stage) *Fault { return s.terminate(s.primary()) }},
	{"term-leader", "kill", false, func(s *stage) *Fault { return s.terminate(s.leader()) }},
	{"term-all", "kill", true, func(s *stage) *Fault { return s.terminate(s.processes()) }},

	{"pause-primary", "pause", false, func(s *stage) *Fault { return s.pause(s.primary()) }},
	{"pause-leader", "pause", false, func(s *stage) *Fault { return s.pause(s.leader()) }},
	{"pause-both", "pause", false, func(s *stage) *Fault { return s.pause(append(s.leader(), s.primary()...)) }},
	{"pause-store", "pause", true, func(s *stage) *Fault { return s.pause(s.members) }},

	{"isolate-primary", "cut", false, func(s *stage) *Fault { return s.cut(s.primary(), s.everyone()) }},
	{"isolate-leader", "cut", false, func(s *stage) *Fault { return s.cut(s.leader(), s.everyone()) }},
	{"cut-primary-from-store", "cut", false, func(s *stage) *Fault { return s.cut(s.primary(), s.members) }},
	{"cut-primary-from-majority", "cut", false, func(s *stage) *Fault { return s.cut(s.primary(), s.majority()) }},
	{"cut-primary-from-leader", "cut", false, func(s *stage) *Fault { return s.cut(s.primary(), s.leader()) }},
	{"cut-primary-from-clients", "cut", false, func(s *stage) *Fault { return s.cut(s.primary(), clientsOnly) }},
	{"cut-primary-but-store", "cut", false, func(s *stage) *Fault { return s.cut(s.primary(), without(s.everyone(), s.members)) }},
	{"cut-leader-from-store", "cut", false, func(s *stage) *Fault { return s.cut(s.leader(), s.members) }},
	{"cut-leader-from-one", "cut", false, func(s *stage) *Fault { return s.cut(s.leader(), s.some(1, without(s.members, s.leader()))) }},
	{"cut-leader-from-servers", "cut", false, func(s *stage) *Fault { return s.cut(s.leader(), s.servers) }},
	{"cut-store-apart", "cut", true, func(s *stage) *Fault { return s.cut(s.members, s.members) }},
	{"cut-at-random", "cut", false, func(s *stage) *Fault {
		return s.cut(append(s.minority(), s.group()[:2]...), s.some(len(s.processes())/2, s.everyone()))
	}},
	{"split-brain", "cut", false, func(s *stage) *Fault {
		side := append(s.leader(), s.primary()...)
		return s.cut(side, without(s.processes(), side))
	}},
	// Of an even store, neither half is a majority. In the first kind the servers still reach one, and so keep their leases.
	{"halve-store", "cut", true, func(s *stage) *Fault {
		half := s.half(s.members)
		return s.cut(half, without(s.members, half))
	}},
	{"halve-cluster", "cut", true, func(s *stage) *Fault {
		side := append(s.half(s.members), s.half(s.servers)...)
		return s.cut(side, without(s.processes(), side))
	}},
	{"clients-reach-one-member", "cut", false, func(s *stage) *Fault { return s.cut(s.allButOneMember(), clientsOnly) }},
	{"all-but-one-member", "cut", false, func(s *stage) *Fault { return s.cut(s.allButOneMember(), s.everyone()) }},

	{"mute-primary", "cut", false, func(s *stage) *Fault { return s.mute(s.primary(), s.farSide()) }},
	{"deafen-primary", "cut", false, func(s *stage) *Fault { return s.deafen(s.primary(), s.farSide()) }},
	{"mute-leader", "cut", false, func(s *stage) *Fault { return s.mute(s.leader(), s.farSide()) }},
	{"deafen-leader", "cut", false, func(s *stage) *Fault { return s.deafen(s.leader(), s.farSide()) }},

	{"lossy-network", "noise", false, func(s *stage) *Fault { return s.degradeAll(lossy) }},
	{"slow-network", "noise", false, func(s *stage) *Fault { return s.degradeAll(slow) }},
	{"flaky-primary", "noise", false, func(s *stage) *Fault { return s.degrade(s.primary(), s.farSide(), severe) }},
	{"flaky-leader", "noise", false, func(s *stage) *Fault { return s.degrade(s.leader(), s.farSide(), severe) }},

	{"empty-disk", "disk", false, func(s *stage) *Fault { return s.swapDisk(emptyDisk) }},
	{"old-disk", "disk", false, func(s *stage) *Fault { return s.swapDisk(oldDisk) }},
	{"torn-disk", "disk", false, func(s *stage) *Fault { return s.swapDisk(tornDisk) }},
	{"corrupt-disk", "disk", false, func(s *stage) *Fault { return s.swapDisk(corruptDisk) }},

	{"replace-leader", "kill", false, func(s *stage) *Fault { return s.replaceMember(s.leader(), false) }},
	{"replace-dead-member", "kill", false, func(s *stage) *Fault { return s.replaceMember(s.some(1, s.members), true) }},
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(party string) bool { return slices.Contains(some, party) })
}
