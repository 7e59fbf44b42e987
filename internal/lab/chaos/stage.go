package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

const logTailLines = 30

// stage is the cluster's state at the start of an episode. Its methods choose victims, by address, and build
// faults for them.
type stage struct {
	*run
	random           *rand.Rand
	status           cluster.Status
	members, servers []string

	operators int      // How many operators make transfers during the episode.
	taken     []string // Processes that a fault will stop or pause. No second fault may do so.
	badDisks  int
	replacing bool // A fault replaces a member of the store.
}

func (r *run) newStage(random *rand.Rand, status cluster.Status) *stage {
	s := &stage{run: r, random: random, status: status, members: r.cluster.Store()}
	for _, p := range r.cluster.Servers() {
		s.servers = append(s.servers, p.Address)
	}
	s.keepOldDisks()
	return s
}

func (s *stage) processes() []string { return slices.Concat(s.members, s.servers) }
func (s *stage) everyone() []string  { return append(s.processes(), cluster.Clients) }
func (s *stage) leader() []string    { return []string{s.status.Store.Leader} }
func (s *stage) primary() []string   { return s.group()[:1:1] }
func (s *stage) minority() []string  { return s.some(s.spare(), s.members) }
func (s *stage) majority() []string  { return without(s.members, s.minority()) }

// spare is how many members the store can do without.
func (s *stage) spare() int { return (len(s.members) - 1) / 2 }

func (s *stage) some(n int, among []string) []string { return shuffled(s.random, among)[:n:n] }

func (s *stage) half(of []string) []string { return s.some(len(of)/2, of) }

// group returns the members of some tenant's group, the primary first.
func (s *stage) group() []string {
	return slices.Clone(s.status.GroupOf(uint64(1 + s.random.IntN(s.Tenants))).Members)
}

// farSide draws the other side of a one-way cut or a bad link.
func (s *stage) farSide() []string {
	return pick(s.random, [][]string{s.everyone(), s.members, s.processes(), clientsOnly})
}

// allButOneMember spares just what the promise needs: a store majority and one standby of some group.
func (s *stage) allButOneMember() []string {
	s.operators = 0 // Without transfers, the judge knows which groups the spared server belongs to.
	return append(s.minority(), without(s.servers, s.group()[1:2])...)
}

func (s *stage) names(parties []string) string {
	var names []string
	for name, all := range map[string][]string{"all members": s.members, "all servers": s.servers} {
		if len(without(all, parties)) == 0 {
			names, parties = append(names, name), without(parties, all)
		}
	}
	for _, party := range parties {
		if p := s.cluster.Process(party); p != nil {
			party = p.Name
		}
		names = append(names, party)
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}

// onProcesses returns a fault that applies inflict to all victims at once, except those that another fault has
// taken.
func (s *stage) onProcesses(victims []string, inflict func(context.Context, *cluster.Process, func()) error) *Fault {
	victims = without(victims, s.taken)
	if len(victims) == 0 {
		return nil
	}
	s.taken = append(s.taken, victims...)
	return &Fault{Victims: s.names(victims), Impaired: victims, inflict: func(ctx context.Context, hold func()) error {
		var each errgroup.Group
		for _, address := range victims {
			each.Go(func() error {
				p := s.cluster.Process(address)
				if !p.Running() {
					return fmt.Errorf("%v exited by itself; its log ends:\n%s", p, p.LogTail(logTailLines))
				}
				return inflict(ctx, p, hold)
			})
		}
		return each.Wait()
	}}
}

func (s *stage) pause(victims []string) *Fault {
	return s.onProcesses(victims, func(_ context.Context, p *cluster.Process, hold func()) error {
		p.Pause()
		hold()
		p.Resume()
		return nil
	})
}

func (s *stage) kill(victims []string) *Fault {
	return s.onProcesses(victims, func(ctx context.Context, p *cluster.Process, hold func()) error {
		p.Kill()
		hold()
		return s.restart(ctx, p)
	})
}

func (s *stage) terminate(victims []string) *Fault {
	return s.onProcesses(victims, func(ctx context.Context, p *cluster.Process, hold func()) error {
		leaving, cancel := context.WithTimeout(ctx, recoveryLimit)
		defer cancel()
		status, err := p.Terminate(leaving)
		if err == nil && status != 0 {
			err = fmt.Errorf("%v exited with status %d on SIGTERM; its log ends:\n%s", p, status, p.LogTail(logTailLines))
		}
		p.Kill()
		hold()
		return errors.Join(err, s.restart(ctx, p))
	})
}

func (s *stage) restart(ctx context.Context, p *cluster.Process) error {
	if s.Strict && p.DataDir != "" {
		return rejoin(ctx, p)
	}
	return p.Start()
}

// rejoin starts a member that counts toward no majority until the others have let it in.
func rejoin(ctx context.Context, p *cluster.Process) error {
	if err := p.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return p.WaitReady(ctx)
}

func (s *stage) onNetwork(victims []string, how string, others []string, impair func(*cluster.Network) (heal func())) *Fault {
	return &Fault{Victims: s.names(victims) + how + s.names(others), Impaired: victims, inflict: func(_ context.Context, hold func()) error {
		heal := impair(s.cluster.Network())
		hold()
		heal()
		return nil
	}}
}

func (s *stage) cut(victims, others []string) *Fault {
	return s.onNetwork(victims, " ↔ ", others, func(n *cluster.Network) func() { return n.Cut(victims, others) })
}

func (s *stage) mute(victims, others []string) *Fault {
	return s.onNetwork(victims, " → ", others, func(n *cluster.Network) func() { return n.CutOneWay(victims, others) })
}

func (s *stage) deafen(victims, others []string) *Fault {
	return s.onNetwork(victims, " ← ", others, func(n *cluster.Network) func() { return n.CutOneWay(others, victims) })
}

func (s *stage) degrade(victims, others []string, condition cluster.Condition) *Fault {
	return s.onNetwork(victims, " ↔ ", others, func(n *cluster.Network) func() {
		there, back := n.Impair(victims, others, condition), n.Impair(others, victims, condition)
		return func() { there(); back() }
	})
}

// degradeAll applies a condition to every path. The condition must be mild, because every process still counts as
// reachable.
func (s *stage) degradeAll(condition cluster.Condition) *Fault {
	all := s.everyone()
	f := s.onNetwork(all, " ↔ ", all, func(n *cluster.Network) func() { return n.Impair(all, all, condition) })
	f.Impaired = nil
	return f
}
