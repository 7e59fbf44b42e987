package bench

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/node/disk"
)

// takeUpTime is how long to wait for every server to start serving its groups, and for any spurious failover to
// show.
const takeUpTime = 5 * time.Second

// SizeConfig describes a cluster whose cost at rest is to be measured.
type SizeConfig struct {
	Cluster         cluster.Config
	Groups, Tenants int
	Duration        time.Duration // How long the cluster is left idle.
	Progress        io.Writer
}

// sizing is a measurement in progress.
type sizing struct {
	SizeConfig
	log     logger
	cluster *cluster.Cluster
	found   Figures

	failovers   float64
	killedAfter uint64 // The store's revision just before the kill.
}

// RunSize starts a cluster, leaves it idle, and then kills a server. It tells what each step cost.
func RunSize(ctx context.Context, config SizeConfig) (_ Figures, err error) {
	if err := errors.Join(
		require(config.Duration > 0, "duration", config.Duration, "more than 0"),
		require(config.Cluster.Servers > 1, "servers", config.Cluster.Servers, "at least 2"),
		require(config.Groups > 0 && config.Groups <= config.Tenants, "groups", config.Groups, "from 1 to the number of tenants"),
	); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout+config.Duration)
	defer cancel()
	s := &sizing{SizeConfig: config, log: logger{config.Progress, Now()}}
	s.log.printf("starting %d store members and %d servers", config.Cluster.Members, config.Cluster.Servers)
	s.cluster, err = cluster.Start(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer s.cluster.Close()
	s.found.addWait("start", Now()-s.log.began)
	s.countFailovers("start")
	for _, step := range []func(context.Context) error{s.initialize, s.rest, s.kill} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	s.found.addWait("store_longest_step", seconds(highest(s.cluster.Members(), "tso_longest_step_seconds")))
	s.found.addWait("server_longest_step", seconds(highest(s.cluster.Servers(), "tso_longest_step_seconds")))
	s.countEntries()
	return s.found, nil
}

func highest(processes []*cluster.Process, metric string) (most float64) {
	for _, p := range processes {
		most = max(most, metricsOf(p.Address)[metric])
	}
	return most
}

// countFailovers adds a figure for the failovers since it was last called. Before the kill, every failover is
// spurious.
func (s *sizing) countFailovers(during string) {
	total := highest(s.cluster.Members(), "tso_failovers_total")
	s.found.add(during+"_failovers", total-s.failovers)
	s.failovers = total
}

func (s *sizing) initialize(ctx context.Context) error {
	s.log.printf("making %d groups and %d tenants", s.Groups, s.Tenants)
	began := Now()
	if err := s.cluster.Init(ctx, s.Groups, s.Tenants); err != nil {
		return err
	}
	s.found.addWait("init", Now()-began)
	defer s.countFailovers("init")
	return sleep(ctx, takeUpTime)
}

func (s *sizing) rest(ctx context.Context) error {
	s.log.printf("resting for %v", s.Duration)
	members, servers := s.cluster.Members(), s.cluster.Servers()
	revision := func() float64 { return metricsOf(members[0].Address)["tso_store_revision"] }
	first, began := revision(), Now()
	storeBefore, serversBefore := footprintOf(members), footprintOf(servers)
	if err := sleep(ctx, s.Duration); err != nil {
		return err
	}
	storeAfter, serversAfter := footprintOf(members), footprintOf(servers)
	elapsed := (Now() - began).Seconds()
	s.found.addDecimal("idle_entries_per_server_second", (revision()-first)/elapsed/float64(len(servers)))
	s.found.addDecimal("idle_member_cores", (storeAfter.cpu-storeBefore.cpu).Seconds()/elapsed/float64(len(members)))
	s.found.addDecimal("idle_server_cores", (serversAfter.cpu-serversBefore.cpu).Seconds()/elapsed/float64(len(servers)))
	s.found.add("idle_member_rss_mib", storeAfter.rss>>20)
	s.found.add("idle_server_rss_mib", serversAfter.rss>>20)
	s.countFailovers("idle")
	return nil
}

// kill times one call that begins as its tenant's primary dies.
func (s *sizing) kill(ctx context.Context) error {
	status, err := s.cluster.Status(ctx)
	if err != nil {
		return err
	}
	group := status.Groups[0]
	client, err := Oracle(s.cluster.Store(), s.cluster.Credentials())(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	if _, _, err := client.Next(ctx, group.Tenants[0]); err != nil {
		return err
	}
	victim := s.cluster.Process(group.Primary)
	if victim == nil {
		return errors.New("a group has lost its primary, though nothing has been killed yet; is this machine overloaded?")
	}
	s.log.printf("killing %v", victim)
	began := Now()
	victim.Kill()
	if _, _, err := client.Next(ctx, group.Tenants[0]); err != nil {
		return err
	}
	s.found.addWait("failover", Now()-began)
	s.found.add("failover_groups", status.Server(victim.Address).Primaries)
	s.killedAfter = status.Store.Revision
	return nil
}

// countEntries stops the store, and counts the log entries since the kill, except routine raises of ceilings. It
// adds no figure if every member has already compacted those entries.
func (s *sizing) countEntries() {
	for _, member := range s.cluster.Members() {
		member.Kill()
	}
	for _, member := range s.cluster.Members() {
		image, err := disk.Read(member.DataDir)
		if err != nil || image.Snapshot.GetMetadata().GetIndex() > s.killedAfter {
			continue
		}
		count := 0
		for _, e := range image.Entries {
			var command catalog.Command
			routine := codec.Decode(e.Data, &command) == nil && (command.SharedRaise != nil || command.Proposal != nil && command.Proposal.Raises())
			if e.GetIndex() > s.killedAfter && !routine {
				count++
			}
		}
		s.found.add("failover_entries", count)
		return
	}
}
