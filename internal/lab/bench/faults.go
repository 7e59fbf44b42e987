package bench

import (
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// fault is one kind of failure. Its act function returns once the failure is over; processes that act has ended
// stay down.
type fault struct {
	act     func(ctx context.Context, s *faultEnv) error
	network bool // The fault needs the cluster's proxies, which add a hop to every packet.
	// The balancer stays on, since it is what makes up for the fault.
	balanced bool
	sick     bool // Its victims stay alive, so each may fail over any number of times.
}

var faults = map[string]fault{
	"kill":  {act: func(_ context.Context, s *faultEnv) error { return s.kill(s.victim) }},
	"pause": {act: func(ctx context.Context, s *faultEnv) error { return s.pause(ctx, s.addVictim(s.victim)) }},
	"term":  {act: func(ctx context.Context, s *faultEnv) error { return terminate(ctx, s.addVictim(s.victim)) }},
	"cut": {network: true, act: func(ctx context.Context, s *faultEnv) error {
		return s.holdThen(ctx, s.cluster.Network().Isolate(s.addVictim(s.victim).Address))
	}},
	"cut-clients": {network: true, act: func(ctx context.Context, s *faultEnv) error {
		return s.holdThen(ctx, s.cluster.Network().Cut([]string{s.addVictim(s.victim).Address}, []string{cluster.Clients}))
	}},
	"slow-link":      {network: true, act: slowLink},
	"bad-link":       {network: true, act: impairVictim(cluster.Condition{Loss: 0.2, Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond})},
	"very-bad-link":  {network: true, act: impairVictim(cluster.Condition{Loss: 0.3, Delay: 100 * time.Millisecond, Jitter: 50 * time.Millisecond})},
	"kill-successor": {act: killSuccessor},

	"kill-leader":      {act: func(_ context.Context, s *faultEnv) error { return s.kill(s.leader) }},
	"pause-leader":     {act: func(ctx context.Context, s *faultEnv) error { return s.pause(ctx, s.leader) }},
	"stop-leader-disk": {act: stopLeaderDisk},
	"kill-with-leader": {act: func(_ context.Context, s *faultEnv) error { return s.kill(s.victim, s.leader) }},

	"kill-zone":     {act: func(_ context.Context, s *faultEnv) error { return s.kill(s.zone()...) }},
	"pause-zone":    {act: func(ctx context.Context, s *faultEnv) error { return s.pause(ctx, s.zone()...) }},
	"restart-zone":  {balanced: true, act: restartZone},
	"pause-in-turn": {act: pauseInTurn},

	"starve":        starving((*faultEnv).onlyVictim),
	"starve-sixth":  starving((*faultEnv).sixthOfServers),
	"starve-zone":   starving((*faultEnv).zone),
	"starve-leader": starving((*faultEnv).onlyLeader),
	"starve-member": starving((*faultEnv).oneFollower),

	"kill-store": {act: killStore},
	"cut-store": {network: true, act: func(ctx context.Context, s *faultEnv) error {
		defer s.noteRestored()
		return s.holdThen(ctx, s.cluster.Network().Isolate(addresses(s.storeShare(len(s.cluster.Members())/2+1))...))
	}},

	"rolling-restart": {act: rollingRestart},
	"change-members":  {act: changeMembers},
	"stampede":        {act: stampede},
	"noise":           {network: true, balanced: true, act: noise},
}

// FaultNames lists the faults that a run can apply.
func FaultNames() []string { return slices.Sorted(maps.Keys(faults)) }

// faultEnv gives a fault the cluster to act on, and records what the fault did.
type faultEnv struct {
	cluster        *cluster.Cluster
	status         cluster.Status
	workload       Workload
	victim, leader *cluster.Process
	lasts          time.Duration

	victims    map[string]bool // The processes whose tenants may expect to wait.
	restoredAt time.Duration   // When the store's majority came back, if it went.
}

func (s *faultEnv) addVictim(p *cluster.Process) *cluster.Process {
	s.victims[p.Address] = true
	return p
}

func (s *faultEnv) noteRestored() { s.restoredAt = Now() }

// kill pauses all the processes before killing any. Pausing is quicker, so they all fail at the same moment.
func (s *faultEnv) kill(processes ...*cluster.Process) error {
	for _, p := range processes {
		s.addVictim(p).Pause()
	}
	for _, p := range processes {
		p.Kill()
	}
	return nil
}

func (s *faultEnv) pause(ctx context.Context, processes ...*cluster.Process) error {
	return pauseFor(ctx, s.lasts, processes)
}

func pauseFor(ctx context.Context, d time.Duration, processes []*cluster.Process) error {
	for _, p := range processes {
		p.Pause()
		defer p.Resume()
	}
	return sleep(ctx, d)
}

// holdThen waits for the fault's duration, and then calls end.
func (s *faultEnv) holdThen(ctx context.Context, end func()) error {
	defer end()
	return sleep(ctx, s.lasts)
}

// storeShare returns n members of the store, including the leader.
func (s *faultEnv) storeShare(n int) []*cluster.Process {
	others := slices.DeleteFunc(s.cluster.Members(), func(p *cluster.Process) bool { return p == s.leader })
	return append(others[:n-1], s.leader)
}

func addresses(processes []*cluster.Process) (all []string) {
	for _, p := range processes {
		all = append(all, p.Address)
	}
	return all
}

func terminate(ctx context.Context, p *cluster.Process) error {
	_, err := p.Terminate(ctx)
	return err
}

// impairVictim applies a condition to all that the victim sends and receives, while every other link stays sound.
func impairVictim(condition cluster.Condition) func(context.Context, *faultEnv) error {
	return func(ctx context.Context, s *faultEnv) error {
		network, victim := s.cluster.Network(), []string{s.addVictim(s.victim).Address}
		others := network.Others(victim...)
		defer network.Impair(victim, others, condition)()
		return s.holdThen(ctx, network.Impair(others, victim, condition))
	}
}

// slowLink delays all that the victim receives by 50 ms. A sudden delay of its renewals would count as a silence.
func slowLink(ctx context.Context, s *faultEnv) error {
	network, victim := s.cluster.Network(), s.addVictim(s.victim).Address
	return s.holdThen(ctx, network.Impair(network.Others(victim), []string{victim}, cluster.Condition{Delay: 50 * time.Millisecond}))
}

// killSuccessor kills the victim, and then the server that is standby for most of the victim's groups. The second
// kill comes as the victim's lease ends, when that standby has only just been promoted.
func killSuccessor(ctx context.Context, s *faultEnv) error {
	standbyFor, successor := map[string]int{}, ""
	for _, g := range s.status.Groups {
		for _, member := range g.Members {
			if g.Primary == s.victim.Address && member != g.Primary {
				standbyFor[member]++
				if standbyFor[member] > standbyFor[successor] {
					successor = member
				}
			}
		}
	}
	if successor == "" {
		return errors.New("the victim has no standby")
	}
	length := seconds(metricsOf(s.victim.Address)["tso_server_lease_seconds"])
	if length == 0 { // Under TLS the metrics cannot be read, and the status is some seconds old.
		length = time.Duration(s.status.Server(s.victim.Address).LeaseMS) * time.Millisecond
	}
	return errors.Join(s.kill(s.victim), sleep(ctx, lease.GrantLength(length)-lease.Interval(length)), s.kill(s.cluster.Process(successor)))
}

func stopLeaderDisk(ctx context.Context, s *faultEnv) error {
	free, err := s.leader.FillDisk()
	if err != nil {
		return err
	}
	return errors.Join(sleep(ctx, s.lasts), free())
}

func killStore(ctx context.Context, s *faultEnv) error {
	majority := s.storeShare(len(s.cluster.Members())/2 + 1)
	err := errors.Join(s.kill(majority...), sleep(ctx, s.lasts))
	for _, p := range s.cluster.Servers() {
		s.addVictim(p) // A restart of the store dismisses them all.
	}
	s.noteRestored()
	for _, p := range majority {
		err = errors.Join(err, p.Start())
	}
	return err
}

func rollingRestart(ctx context.Context, s *faultEnv) error {
	for _, p := range s.cluster.Processes() {
		if err := errors.Join(terminate(ctx, s.addVictim(p)), p.Start(), p.WaitReady(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// changeMembers grows the store by two members, if it has room, and shrinks it again. It then kills the leader, and
// replaces that and every other member by one at a new address. Clients and servers keep the addresses that they began with.
func changeMembers(ctx context.Context, s *faultEnv) error {
	c, first := s.cluster, s.storeShare(len(s.cluster.Members()))
	var extra []*cluster.Process
	for len(c.Members()) < min(len(first)+2, cluster.MaxMembers) {
		p, err := c.NewMember()
		if err == nil {
			err = c.AddMember(ctx, p)
		}
		if err != nil {
			return err
		}
		extra = append(extra, p)
	}
	for _, p := range extra {
		if err := c.RemoveMember(ctx, p); err != nil {
			return err
		}
		p.Kill()
	}
	s.leader.Kill()
	for _, p := range slices.Backward(first) {
		if err := c.ReplaceMember(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

// stampede starts half as many clients again, all at once, and has each fetch every route it needs.
func stampede(ctx context.Context, s *faultEnv) error {
	w := s.workload
	w.Clients, w.Rate, w.Seed = max(w.Clients/2, 1), 1, w.Seed+uint64(Now())
	load, err := start(ctx, Oracle(s.cluster.Store(), s.cluster.Credentials()), w, w.Clients)
	if err == nil {
		load.Stop()
	}
	return err
}

// noise degrades everything while nothing fails: loss and jitter on every path, and a busy loop on every core.
func noise(ctx context.Context, s *faultEnv) error {
	stop, err := cluster.Hog(runtime.NumCPU())
	if err != nil {
		return err
	}
	defer stop()
	network := s.cluster.Network()
	everyone := network.Others()
	return s.holdThen(ctx, network.Impair(everyone, everyone, cluster.Condition{Loss: 0.01, Jitter: 20 * time.Millisecond}))
}
