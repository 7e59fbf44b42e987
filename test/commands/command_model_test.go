package commands

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

var (
	modelSeed = flag.Uint64("model.seed", 1, "the seed of the random commands and faults")
	modelTime = flag.Duration("model.time", 20*time.Second, "for how long to send random commands")
)

// One operator gives random commands, some with too short a timeout, and repeats each until it is confirmed. Meanwhile
// processes are killed and paused, and disks are emptied. Every backup must equal the model, and no tenant may go back.
func TestCatalogFollowsAModelOfConfirmedCommands(t *testing.T) {
	rig.LongTest(t)
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Operate("init --groups 4 --tenants 12")
	r.Operate("balancer pause")
	m := &commandModel{Rig: r, Rand: rand.New(rand.NewPCG(*modelSeed, 1)), owners: map[uint64]uint64{}, past: map[uint64]uint64{},
		limits: map[uint64]uint32{}, pinned: map[uint64]bool{1: false, 2: false, 3: false, 4: false}}
	for tenant := range uint64(12) {
		m.owners[tenant+1] = tenant%4 + 1
	}
	ctx, stop := context.WithTimeout(context.Background(), *modelTime)
	var faults sync.WaitGroup
	faults.Go(func() { harm(ctx, r.Cluster, rand.New(rand.NewPCG(*modelSeed, 2))) })
	defer faults.Wait()
	defer stop()
	steps := 0
	for ; ctx.Err() == nil; steps++ {
		m.step()
		m.compare()
	}
	t.Logf("%d steps, %d interrupted commands", steps, m.interrupted)
}

func harm(ctx context.Context, c *cluster.Cluster, random *rand.Rand) {
	rest := func() { time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond) }
	for ; ctx.Err() == nil; rest() {
		victims := []*cluster.Process{c.Processes()[random.IntN(len(c.Processes()))]}
		kind := random.IntN(10)
		if kind < 3 {
			victims[0].Pause()
			rest()
			victims[0].Resume()
			continue
		}
		if kind == 3 {
			victims = c.Members()
		}
		rig.KillAll(victims)
		if kind == 4 && victims[0].DataDir != "" {
			os.RemoveAll(victims[0].DataDir)
		}
		rest()
		for _, p := range victims {
			p.Start()
		}
		c.WaitReady(ctx)
	}
}

type commandModel struct {
	*rig.Rig
	*rand.Rand
	owners, past map[uint64]uint64
	limits       map[uint64]uint32
	pinned       map[uint64]bool // Has every group.
	interrupted  int
}

func (m *commandModel) confirmed(format string, args ...any) (said struct {
	Group uint64
	Bound uint64 `json:"bound,string"`
}) {
	command := rig.Words(format+" --json", args...)
	if m.IntN(3) == 0 {
		if _, err := m.Run(rig.Deadline(m.T, rig.Patience), append(command, "--timeout", fmt.Sprint(1+m.IntN(8), "ms"))...); err != nil {
			m.interrupted++
		}
	}
	for ctx := rig.Deadline(m.T, rig.Patience); ; time.Sleep(50 * time.Millisecond) {
		out, err := m.Run(ctx, command...)
		if err == nil {
			m.Must(json.Unmarshal([]byte(out), &said))
			return said
		}
		if ctx.Err() != nil {
			m.T.Fatal(err)
		}
	}
}

func (m *commandModel) step() {
	groups := slices.Sorted(maps.Keys(m.pinned))
	tenant, group, into := 1+m.Uint64N(16), groups[m.IntN(len(groups))], groups[m.IntN(len(groups))]
	target := max(m.past[tenant], uint64(time.Now().UnixMilli())<<18) + []uint64{1, rig.Hour / 3600, rig.Hour / 600, rig.Hour / 60}[m.IntN(4)]
	switch kind := m.IntN(8); {
	case m.owners[tenant] == 0 && kind < 4:
		m.confirmed("tenant create %d --group %d", tenant, group)
		m.owners[tenant] = group
	case m.owners[tenant] == 0:
		m.confirmed("tenant create %d --group %d --above %d", tenant, group, target)
		m.owners[tenant], m.past[tenant] = group, target
	case kind == 0:
		if bound := m.confirmed("tenant delete %d", tenant).Bound; bound < m.past[tenant] {
			m.T.Fatalf("tenant %d had %d, and its bound is %d", tenant, m.past[tenant], bound)
		}
		delete(m.owners, tenant)
		delete(m.limits, tenant)
		return
	case kind == 1:
		m.confirmed("tenant advance %d --to %d", tenant, target)
		m.past[tenant] = target
	case kind == 2:
		made := m.confirmed("group split %d --tenants %d", m.owners[tenant], tenant).Group
		m.pinned[made], m.owners[tenant] = m.pinned[m.owners[tenant]], made
	case kind == 3 && group != into:
		m.confirmed("group merge %d --into %d", group, into)
		delete(m.pinned, group)
		for t, owner := range m.owners {
			if owner == group {
				m.owners[t] = into
			}
		}
	case kind == 4:
		m.limits[tenant] = 1000 + m.Uint32N(1000)
		m.confirmed("tenant limit %d --requests %d", tenant, m.limits[tenant])
	case kind == 5:
		m.pinned[group] = !m.pinned[group]
		m.confirmed("group %s %d", map[bool]string{true: "pin", false: "unpin"}[m.pinned[group]], group)
	default:
		m.confirmed("tenant move %d --to %d", tenant, group)
		m.owners[tenant] = group
	}
	got, err := strconv.ParseUint(strings.TrimSpace(m.Operate("get %d", tenant)), 10, 64)
	if err != nil || got <= m.past[tenant] {
		m.T.Fatalf("tenant %d had %d, and got %d, %v", tenant, m.past[tenant], got, err)
	}
	m.past[tenant] = got
}

func (m *commandModel) compare() {
	file := filepath.Join(m.Dir(), "tso.backup")
	m.confirmed("backup %s", file)
	b, err := backup.Decode([]byte(rig.ReadFile(m.T, file)))
	m.Must(err)
	owners, limits, pinned := map[uint64]uint64{}, map[uint64]uint32{}, map[uint64]bool{}
	for _, g := range b.Groups {
		pinned[uint64(g.ID)] = g.Pinned
	}
	for tenant, group := range b.Owners.Table().All() {
		owners[uint64(tenant)] = uint64(group)
		if bound := uint64(b.Limit + b.Offsets[tenant]); bound < m.past[uint64(tenant)] {
			m.T.Fatalf("tenant %d had %d, and the backup's bound is %d", tenant, m.past[uint64(tenant)], bound)
		}
	}
	for tenant, rates := range b.Limits {
		limits[uint64(tenant)] = rates.Requests
	}
	if !maps.Equal(owners, m.owners) || !maps.Equal(limits, m.limits) || !maps.Equal(pinned, m.pinned) {
		m.T.Fatalf("the backup has %v %v %v\nand the model %v %v %v", owners, limits, pinned, m.owners, m.limits, m.pinned)
	}
}
