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
	Trials    int           // How many times, with the cluster mended in between. Zero is once.
	Primaries int           // The victim is first handed groups until it has this many.
}

// strike records a fault that was applied.
type strike struct {
	// Calls were steady from calm until at. Those that ended later, and were due before until, felt the fault.
	calm, at, until time.Duration
	restoredAt      time.Duration

	primaries int
	tenants   map[uint64]bool // Those whose primary was a victim.
	needless  int             // Servers that lost groups, though nothing had happened to them.
}

// prepare hands the victim-to-be the primaries that it lacks.
func (f Fault) prepare(ctx context.Context, c *cluster.Cluster) error {
	if f.Name == "" && f.Primaries == 0 {
		return nil
	}
	// The balancer would take the victim's groups away, and its handovers would pass for the fault's doing.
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
	var primary, standby, stranger []string
	for _, group := range status.Groups {
		switch id := strconv.FormatUint(group.ID, 10); {
		case group.Primary == server:
			primary = append(primary, id)
		case slices.Contains(group.Members, server):
			standby = append(standby, id)
		default:
			stranger = append(stranger, id)
		}
	}
	return slices.Concat(primary, standby, stranger)
}

// strikeMidway applies the fault, as many times as was asked.
func (r *run) strikeMidway(ctx context.Context) error {
	calm, wait := r.begin, r.Duration/2
	for trial := 1; ; trial++ {
		status, err := r.cluster.Status(ctx)
		if err = errors.Join(err, sleep(ctx, wait)); err != nil {
			return err
		}
		hit, err := r.apply(ctx, status)
		if err != nil {
			return err
		}
		hit.calm, r.strikes = calm, append(r.strikes, hit)
		if trial >= r.Fault.Trials {
			hit.until = never
			return nil
		}
		if err := mend(ctx, r.cluster, status); err != nil {
			return err
		}
		runtime.GC() // Now, rather than in the middle of a trial.
		if err := sleep(ctx, aftermath/2); err != nil {
			return err
		}
		calm, wait = Now(), aftermath
	}
}

// apply strikes, and waits until the cluster is over it.
func (r *run) apply(ctx context.Context, before cluster.Status) (*strike, error) {
	victim := busiest(before)
	if victim.Primaries < r.Fault.Primaries {
		return nil, fmt.Errorf("the victim had only %d of its %d primaries left when its time came", victim.Primaries, r.Fault.Primaries)
	}
	s := &scene{
		cluster: r.cluster, status: before, workload: r.Workload, lasts: r.Fault.Lasts,
		victim: r.cluster.Process(victim.Address), leader: r.cluster.Process(before.Store.Leader), victims: map[string]bool{},
	}
	if s.leader == nil {
		return nil, errors.New("the store had no leader when the fault's time came")
	}
	r.log.printf("%s at %s; %v is primary of %d groups", r.Fault.Name, time.Now().Format("15:04:05.000"), s.victim, victim.Primaries)
	hit := &strike{at: Now(), tenants: map[uint64]bool{}}
	if err := errors.Join(faults[r.Fault.Name].act(ctx, s), sleep(ctx, aftermath)); err != nil {
		return nil, err
	}
	hit.until, hit.restoredAt = Now(), s.restoredAt
	after, err := r.cluster.WaitStatus(ctx, everyGroupServed)
	if err != nil {
		return nil, err
	}
	deposed := map[string]bool{}
	for _, g := range before.Groups {
		if s.victims[g.Primary] {
			hit.primaries++
			for _, tenant := range g.Tenants {
				hit.tenants[tenant] = true
			}
		} else if after.Group(g.ID).Epoch != g.Epoch {
			deposed[g.Primary] = true
		}
	}
	hit.needless = len(deposed)
	return hit, nil
}

func everyGroupServed(status cluster.Status) error {
	for _, g := range status.Groups {
		if !status.Server(g.Primary).Alive {
			return fmt.Errorf("group %d has no live primary", g.ID)
		}
	}
	return nil
}

// mend starts whatever is down, and gives every group back to the primary that it had.
func mend(ctx context.Context, c *cluster.Cluster, was cluster.Status) error {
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
