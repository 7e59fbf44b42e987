package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// These faults strike several servers.

const (
	// rebalanceTime is how long a zone that has returned is watched. The balancer gives it some 60 groups a second.
	rebalanceTime = 12 * time.Second
	// inTurn is how many servers fail in turn, unless that is over half of them.
	inTurn = 6
)

// zone makes victims of the victim's zone. If the members are in no zones, it takes as many as one may hold: the largest minority.
func (s *faultEnv) zone() []*cluster.Process {
	zone := s.storeShare((len(s.cluster.Members()) - 1) / 2)
	if s.victim.Zone != "" {
		zone = slices.DeleteFunc(s.cluster.Members(), func(p *cluster.Process) bool { return p.Zone != s.victim.Zone })
	}
	for _, server := range s.status.Servers {
		if server.Zone == s.status.Server(s.victim.Address).Zone {
			zone = append(zone, s.cluster.Process(server.Address))
		}
	}
	for _, p := range zone {
		s.addVictim(p)
	}
	return zone
}

// restartZone kills the victim's zone and starts it again. The balancer then gives it its groups back.
func restartZone(ctx context.Context, s *faultEnv) error {
	zone := s.zone()
	err := errors.Join(s.kill(zone...), sleep(ctx, s.lasts))
	s.noteRestored()
	for _, p := range zone {
		err = errors.Join(err, p.Start())
	}
	return errors.Join(err, sleep(ctx, rebalanceTime))
}

// pauseInTurn pauses the victim, and then one server after another, each a second after it was handed the victim's groups.
func pauseInTurn(ctx context.Context, s *faultEnv) error {
	groups := closestGroups(s.status, s.victim.Address)[:s.status.Server(s.victim.Address).Primaries]
	others := slices.DeleteFunc(s.cluster.Servers(), func(p *cluster.Process) bool { return p == s.victim })
	err := s.pause(ctx, s.addVictim(s.victim))
	for _, p := range others[:min(inTurn-1, len(others)/2)] {
		if err != nil {
			break
		}
		err = errors.Join(handOver(ctx, s.cluster, p.Address, groups), sleep(ctx, settleAfterFault), s.pause(ctx, s.addVictim(p)))
	}
	return err
}
