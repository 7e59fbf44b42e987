package store

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/stats"
	"github.com/ledgerline/tso/internal/core/store/walltime"
	"github.com/ledgerline/tso/internal/core/view"
)

// fullSized returns a member that knows of 60 servers, 2,000 groups and 40,000 tenants.
func fullSized(t testing.TB) *Member { return sized(t, catalog.Initial{Groups: 2000, Tenants: 40_000}) }

func sized(t testing.TB, size catalog.Initial) *Member {
	peers := []ids.Address{"a:1", "b:1", "c:1"}
	config := Config{Self: peers[0], Peers: peers, Lease: time.Second, GrantLock: new(interrupter), Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
	c := catalog.New()
	apply := func(command catalog.Command) {
		command.Time = stamp.Second
		c.Apply(ids.Position{Term: 1, Revision: c.Applied.Revision + 1}, &command)
	}
	apply(catalog.Command{Restart: &catalog.Restart{Cluster: 1, Peers: peers}})
	for i := range ids.Incarnation(60) {
		register := &catalog.Register{Lease: time.Second, Seen: c.Changed}
		apply(catalog.Command{Proposal: &catalog.Proposal{Server: ids.Address(fmt.Sprint("s:", i)), Incarnation: i + 1, Register: register}})
	}
	layout := catalog.Operation{Kind: catalog.Init, Initial: size}
	apply(catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{layout}}})
	m, err := New(config, 1, imageOf(c))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func imageOf(c *catalog.Catalog) raftlog.Image {
	term, index := new(c.Applied.Term), new(uint64(c.Applied.Revision))
	return raftlog.Image{
		Snapshot:  &pb.Snapshot{Data: c.Snapshot(), Metadata: &pb.SnapshotMetadata{Term: term, Index: index, ConfState: new(pb.ConfState)}},
		HardState: &pb.HardState{Term: term, Commit: index},
	}
}

// join proves a member: another sends it a log that holds its nonce.
func join(t testing.TB, m *Member) {
	c := assert.Must(catalog.Load(m.catalog.Snapshot()))
	boot := &catalog.Boot{Member: m.config.Self, Nonce: m.replica.Origin().Nonce}
	c.Apply(ids.Position{Term: 1, Revision: c.Applied.Revision + 1}, &catalog.Command{Time: stamp.Second, Boot: boot})
	m.Step(1, "b:1", &msg.Message{Cluster: c.Cluster, JoinReply: raftlog.Encode(raftlog.Write(imageOf(c)))})
	m.TakeWrites()
	m.Saved(1)
	if !m.Serving() {
		t.Fatalf("the member has not joined: %v", m.Ready())
	}
}

func TestAFollowerKeepsTheLastMinutesOfLoadAndForgetsASilentServer(t *testing.T) {
	m, now := fullSized(t), clock.Instant(1)
	second := func(servers ...ids.Address) {
		now = now.Add(time.Second)
		for _, s := range servers {
			m.Step(now, s, &msg.Message{Load: &msg.Load{Server: s, Groups: []msg.Usage{{Group: 1, Rate: 100}}, Total: msg.Usage{Rate: 100, Waits: msg.Waits{Refused: 1}}}})
		}
		m.sample()
	}
	for range 2 * stats.MaxSamples {
		second("s:0", "s:1")
	}
	second("s:0")
	second("s:0")

	run := func(event func(clock.Instant)) { event(now) }
	status, samples := m.Status(run), m.Activity(run, report.Subject{}).Samples
	if len(samples) != stats.MaxSamples {
		t.Fatalf("%d samples are kept; want %d", len(samples), stats.MaxSamples)
	}
	if first, last := samples[0], samples[stats.MaxSamples-1]; first.Rate != 200 || first.Refused != 2 || last.Rate != 100 || last.Refused != 1 {
		t.Errorf("the samples run from %+v to %+v; want two servers' load, and then one's", first, last)
	}
	if rate := status.Groups[0].Rate; rate != 100 {
		t.Errorf("group 1 has a rate of %v; want its primary's 100", rate)
	}
}

// The longest event is the time for which a Status keeps all other events waiting.
func BenchmarkStatus(b *testing.B) {
	for _, size := range []catalog.Initial{{Groups: 2000, Tenants: 40_000}, {Groups: 20_000, Tenants: 400_000}, {Groups: catalog.MaxGroups, Tenants: catalog.MaxTenants}} {
		m := sized(b, size)
		b.Run(fmt.Sprint(size.Groups, " groups"), func(b *testing.B) {
			var sum time.Duration
			for b.Loop() {
				var longest time.Duration
				m.Status(func(event func(clock.Instant)) {
					began := time.Now()
					event(1)
					longest = max(longest, time.Since(began))
				})
				sum += longest
			}
			b.ReportMetric(sum.Seconds()*1000/float64(b.N), "ms/longest-event")
		})
	}
}

// A member that was down during an advance gets another's log, or a snapshot. Its own log may be the only one left for a restore.
func TestMemberLogsAnAdvanceThatItMissed(t *testing.T) {
	m, logged := sized(t, catalog.Initial{Groups: 1, Tenants: 3}), new(strings.Builder)
	m.config.Log = slog.New(slog.NewTextHandler(logged, &slog.HandlerOptions{Level: slog.LevelError}))
	for range 2 {
		later := assert.Must(catalog.Load(m.catalog.Snapshot()))
		later.Offsets[1], later.Offsets[2] = view.Offset{InUse: stamp.Second}, view.Offset{InUse: 3600 * stamp.Second}
		stateMachine{m}.CatalogReplaced(later)
	}
	target := fmt.Sprint("furthest=2 advanced_to=", uint64(m.catalog.Horizon.Time+3600*stamp.Second))
	if strings.Count(logged.String(), "an advance took effect") != 1 || !strings.Contains(logged.String(), target) {
		t.Errorf("the member has logged %q; want one advance, with %s", logged, target)
	}
}

// BenchmarkEmptyStep times what every step of a member costs, whatever it is for.
func BenchmarkEmptyStep(b *testing.B) {
	m := fullSized(b)
	join(b, m)
	m.Tick(1, stamp.Second)
	for _, peer := range m.config.Peers[1:] {
		m.clocks.NotePeer(1, peer, walltime.Reading{Wall: stamp.Second, At: 1}, 2, 0)
	}
	b.ReportAllocs()
	for b.Loop() {
		m.TakeRenewals(2)
	}
}
