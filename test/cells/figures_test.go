package cells

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/net/convert"
	"github.com/ledgerline/tso/test/rig"
)

// -measure prints the waits of a large transfer; there is no gain to measure. It is off because its figures mean something only on
// 32 idle cores. Turn it on after a change to transfers between cells. See journal/decisions/cells.md.
var measure = flag.Bool("measure", false, "run TestFiguresOfEmptyingACell, which needs 32 idle cores")

// TestFiguresOfEmptyingACell prints how long tenants wait while they, or 100,000 others, move. It judges only the answers.
func TestFiguresOfEmptyingACell(t *testing.T) {
	if !*measure {
		t.Skip("give -measure")
	}
	const moving, staying, groups = 100_000, 20_000, 400
	p := &pair{t: t, config: cluster.Config{Members: 6, Servers: 6}, highest: map[uint64]tso.Timestamp{}}
	p.a, p.b = p.startEmpty(), p.startEmpty()
	p.a.Operate("init --groups %d --tenants %d", groups, moving+staying)
	p.b.Operate("init --groups %d --tenants 0", groups)
	all := rig.UpTo(moving + 2*staying)
	movers, atSource, atDestination := all[:moving], all[moving:moving+staying], all[moving+staying:]
	p.b.Operate("tenant create %s", rig.Join(atDestination, " "))
	p.link()

	ctx := rig.Deadline(t, 5*time.Minute)
	both := assert.Must(tso.Dial(dial.Unguarded(ctx), p.a.Store(), tso.WithCell(p.b.Store())))
	from, to := assert.Must(admin.New(p.a.Store())), assert.Must(admin.New(p.b.Store()))
	defer from.Close()
	defer to.Close()
	transfer := func(by *admin.Client, cell string, tenants []uint64) {
		_, err := by.TransferTenants(ctx, admin.TransferOptions{}, cell, convert.IDs[tso.TenantID](tenants)...)
		p.a.Must(err)
	}
	var watched []uint64
	for i := 0; i < moving; i += moving / 100 {
		watched = append(watched, movers[i])
	}
	loads := []*timedLoad{p.load(ctx, dialAlone(p.a), atSource[:2000], 48), p.load(ctx, dialAlone(p.b), atDestination[:2000], 48), p.load(ctx, both, watched, 100)}
	phase := func(name string, during func()) {
		for _, l := range loads {
			l.take()
		}
		began := time.Now()
		during()
		source, destination, own := loads[0].take(), loads[1].take(), loads[2].take()
		t.Logf("%s: %v; the others' p99 %v at the source, %v at the destination; the movers' longest wait %v",
			name, time.Since(began).Round(time.Millisecond), source[len(source)*99/100], destination[len(destination)*99/100], own[len(own)-1])
	}
	time.Sleep(8 * time.Second) // A new cluster's lead wears off.
	phase("calm", func() { time.Sleep(5 * time.Second) })
	phase("one tenant, there and back ten times", func() {
		for range 10 {
			transfer(from, "b", watched[:1])
			transfer(to, "a", watched[:1])
		}
	})
	phase("100,000 tenants", func() { transfer(from, "b", movers) })
	phase("calm again", func() { time.Sleep(5 * time.Second) })
}

// timedLoad is callers that each ask once in two milliseconds or so.
type timedLoad struct {
	mu    sync.Mutex
	waits []time.Duration
}

// load gives each caller a share of the tenants.
func (p *pair) load(ctx context.Context, client *tso.Client, tenants []uint64, callers int) *timedLoad {
	ctx, cancel := context.WithCancel(ctx)
	l, asking := new(timedLoad), new(sync.WaitGroup)
	p.t.Cleanup(func() { cancel(); asking.Wait(); client.Close() })
	for share := range slices.Chunk(tenants, len(tenants)/callers) {
		asking.Go(func() {
			for dial.Sleep(ctx, time.Millisecond+rand.N(2*time.Millisecond)) {
				began := time.Now()
				if err := p.next(ctx, client, share[rand.IntN(len(share))]); err != nil && ctx.Err() == nil {
					p.t.Error(err)
					return
				}
				wait := time.Since(began)
				l.mu.Lock()
				l.waits = append(l.waits, wait.Round(time.Microsecond))
				l.mu.Unlock()
			}
		})
	}
	return l
}

// take returns the waits since it was last called, in order.
func (l *timedLoad) take() []time.Duration {
	l.mu.Lock()
	waits := l.waits
	l.waits = nil
	l.mu.Unlock()
	slices.Sort(waits)
	return waits
}
