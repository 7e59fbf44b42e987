package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerline/tso/internal/cluster"
)

// Fault is what goes wrong midway through a run. Its victim is the server with
// the most primaries.
type Fault struct {
	Name      string        // One of FaultNames, or empty for none.
	Lasts     time.Duration // For a fault that ends.
	Primaries int           // The victim is first handed groups until it has this many.
}

// faults holds each fault by name. It returns once the fault is over.
var faults = map[string]func(ctx context.Context, s scene) error{
	"kill": func(_ context.Context, s scene) error {
		s.victim.Kill()
		return nil
	},
	"pause": func(ctx context.Context, s scene) error {
		s.victim.Pause()
		defer s.victim.Resume()
		return sleep(ctx, s.lasts)
	},
}

// scene is what a fault has to work with.
type scene struct {
	victim *cluster.Process
	lasts  time.Duration
}

// FaultNames lists the faults that a run can apply.
func FaultNames() []string { return slices.Sorted(maps.Keys(faults)) }

// strike records a fault that was applied.
type strike struct {
	at        time.Duration
	primaries int
	tenants   map[uint64]bool // Those whose primary was the victim.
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
	groups := closestGroups(status, victim.Address)[:f.Primaries]
	_, err = c.Run(ctx, append([]string{"group", "handover", "--to", victim.Address}, groups...)...)
	return err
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

// apply looks up who the victim serves at this moment, and strikes it.
func (f Fault) apply(ctx context.Context, c *cluster.Cluster, log logger) (*strike, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	victim := busiest(status)
	if victim.Primaries < f.Primaries {
		return nil, fmt.Errorf("the victim had only %d of its %d primaries left when its time came", victim.Primaries, f.Primaries)
	}
	hit := &strike{primaries: victim.Primaries, tenants: map[uint64]bool{}}
	for _, group := range status.Groups {
		if group.Primary == victim.Address {
			for _, tenant := range group.Tenants {
				hit.tenants[tenant] = true
			}
		}
	}
	process := c.Process(victim.Address)
	log.printf("%s %v, primary of %d groups with %d tenants", f.Name, process, hit.primaries, len(hit.tenants))
	hit.at = Now()
	return hit, faults[f.Name](ctx, scene{process, f.Lasts})
}

func busiest(status cluster.Status) cluster.Server {
	return slices.MaxFunc(status.Servers, func(a, b cluster.Server) int { return cmp.Compare(a.Primaries, b.Primaries) })
}
