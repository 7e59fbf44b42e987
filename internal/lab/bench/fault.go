package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// Fault is what goes wrong midway through a run. Its victim is the server with
// the most primaries.
type Fault struct {
	Name      string        // One of FaultNames, or empty for none.
	Lasts     time.Duration // For a fault that ends.
	Trials    int           // How many times to inject the fault, restoring the cluster in between. Zero means once.
	Primaries int           // The victim is first handed groups until it has this many.
}

// injection records one injection of a fault.
type injection struct {
	// The load was undisturbed from steadyFrom until the fault began, at `at`. A call counts as affected if it ended
	// after `at` and was due before `until`.
	steadyFrom, at, until time.Duration
	restoredAt            time.Duration

	victims   map[string]bool // By address.
	primaries int
	tenants   map[uint64]bool // The tenants whose primary was a victim.
	needless  int             // How many servers lost groups although the fault did not touch them.
}

// prepare pauses the balancer, and hands groups to the future victim until it is primary of f.Primaries.
func (f Fault) prepare(ctx context.Context, c *cluster.Cluster) error {
	if (f.Name == "" || faults[f.Name].balanced) && f.Primaries == 0 {
		return nil
	}
	// The balancer would take the victim's groups away, and its handovers would be mistaken for effects of the fault.
	if _, err := c.Run(ctx, "balancer", "pause"); err != nil {
		return err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	victim := busiest(status)
	if victim.Primaries >= f.Primaries {
		return nil
	}
	return handOver(ctx, c, victim.Address, closestGroups(status, victim.Address)[:f.Primaries])
}

// closestGroups lists every group's ID: first those that a server is primary of,
// then those where it is a standby, which it can take without joining them.
func closestGroups(status cluster.Status, server string) []string {
	var primary, standby, nonMember []string
	for _, group := range status.Groups {
		switch id := strconv.FormatUint(group.ID, 10); {
		case group.Primary == server:
			primary = append(primary, id)
		case slices.Contains(group.Members, server):
			standby = append(standby, id)
		default:
			nonMember = append(nonMember, id)
		}
	}
	return slices.Concat(primary, standby, nonMember)
}

// injectMidway injects the fault halfway through the run, and repeats it for each further trial.
func (r *run) injectMidway(ctx context.Context) error {
	steadyFrom, wait := r.begin, max(r.Duration/2, r.started+settleAfterStart-Now())
	for trial := 1; ; trial++ {
		status, err := r.cluster.Status(ctx)
		err = errors.Join(err, sleep(ctx, wait))
		if err != nil {
			return err
		}
		injected, err := r.apply(ctx, status)
		if err != nil {
			return err
		}
		injected.steadyFrom, r.injections = steadyFrom, append(r.injections, injected)
		if trial >= r.Fault.Trials {
			injected.until = never
			return nil
		}
		if err := restoreLayout(ctx, r.cluster, status); err != nil {
			return err
		}
		runtime.GC() // Now, rather than in the middle of a trial.
		if err := sleep(ctx, settleAfterFault/2); err != nil {
			return err
		}
		steadyFrom, wait = Now(), settleAfterStart-settleAfterFault/2
	}
}

// apply injects the fault, and waits until every group has a live primary again.
func (r *run) apply(ctx context.Context, before cluster.Status) (*injection, error) {
	victim := busiest(before)
	if victim.Primaries < r.Fault.Primaries {
		return nil, fmt.Errorf("the victim had only %d of its %d primaries left when its time came", victim.Primaries, r.Fault.Primaries)
	}
	s := &faultEnv{
		cluster: r.cluster, status: before, workload: r.Workload, lasts: r.Fault.Lasts,
		victim: r.cluster.Process(victim.Address), leader: r.cluster.Process(before.Store.Leader), victims: map[string]bool{},
	}
	if s.leader == nil {
		return nil, errors.New("the store had no leader when the fault's time came")
	}
	r.log.printf("%s at %s; %v is primary of %d groups", r.Fault.Name, time.Now().Format("15:04:05.000"), s.victim, victim.Primaries)
	injected := &injection{at: Now(), victims: s.victims, tenants: map[uint64]bool{}}
	if err := errors.Join(faults[r.Fault.Name].act(ctx, s), sleep(ctx, settleAfterFault)); err != nil {
		return nil, err
	}
	injected.until, injected.restoredAt = Now(), s.restoredAt
	after, err := r.cluster.WaitStatus(ctx, everyGroupServed)
	if err != nil {
		return nil, err
	}
	deposed := map[string]bool{}
	for _, g := range before.Groups {
		if s.victims[g.Primary] {
			injected.primaries++
			for _, tenant := range g.Tenants {
				injected.tenants[tenant] = true
			}
		} else if after.Group(g.ID).Epoch != g.Epoch {
			deposed[g.Primary] = true
		}
	}
	injected.needless = len(deposed)
	switch f := faults[r.Fault.Name]; {
	case f.sick:
		injected.needless = healthyFailovers(before, after, s.victims)
	case f.balanced:
		struck := slices.DeleteFunc(slices.Clone(before.Servers), func(server cluster.Server) bool { return !s.victims[server.Address] })
		injected.needless = max(int(after.FailoverCount)-int(before.FailoverCount)-len(struck), 0)
	}
	return injected, nil
}

func everyGroupServed(status cluster.Status) error {
	for _, g := range status.Groups {
		if !status.Server(g.Primary).Alive {
			return fmt.Errorf("group %d has no live primary", g.ID)
		}
	}
	return nil
}

// restoreLayout starts every process that is down, and gives every group back to the primary that it had.
func restoreLayout(ctx context.Context, c *cluster.Cluster, was cluster.Status) error {
	for _, p := range c.Processes() {
		if !p.Running() {
			if err := p.Start(); err != nil {
				return err
			}
		}
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	now, err := c.Status(ctx)
	lost := map[string][]string{}
	for _, g := range was.Groups {
		if now.Group(g.ID).Primary != g.Primary {
			lost[g.Primary] = append(lost[g.Primary], strconv.FormatUint(g.ID, 10))
		}
	}
	for server, groups := range lost {
		err = errors.Join(err, handOver(ctx, c, server, groups))
	}
	return err
}

func handOver(ctx context.Context, c *cluster.Cluster, to string, groups []string) error {
	_, err := c.Run(ctx, append([]string{"group", "handover", "--to", to}, groups...)...)
	return err
}

func busiest(status cluster.Status) cluster.Server {
	return slices.MaxFunc(status.Servers, func(a, b cluster.Server) int { return cmp.Compare(a.Primaries, b.Primaries) })
}
