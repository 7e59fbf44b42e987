package catalog

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

var lineages = flag.Uint64("lineages", 16, "how many random lineages of clusters to try")

// A lineage is one set of tenants, followed through any commands, restarts from old disks, backups and restores. Its
// operator does all that docs/recovery.md asks, and no more.
func TestNoTenantGoesBackInAnyLineageOfClusters(t *testing.T) {
	for seed := range *lineages {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := &lineage{
				adversary: &adversary{fixture: small(t), Rand: rand.New(rand.NewPCG(seed, 1))},
				past:      map[ids.TenantID]stamp.Timestamp{}, issuers: map[ids.TenantID]issuer{}, asked: map[RequestID]Operation{},
			}
			l.kept = nil
			l.disks = [][]byte{l.Snapshot()}
			for range 600 {
				l.step()
			}
		})
	}
}

type lineage struct {
	*adversary
	past    map[ids.TenantID]stamp.Timestamp // What each tenant's next issuer must start above.
	issuers map[ids.TenantID]issuer
	asked   map[RequestID]Operation
	disks   [][]byte // The catalogs from which the store may restart.
	files   []*file  // The present cluster's backups.
}

type file struct {
	backup     *Backup
	advancedTo stamp.Timestamp
}

func (l *lineage) step() {
	l.now += stamp.Timestamp(l.Uint64N(uint64(pick(l.adversary, []stamp.Timestamp{stamp.Millisecond, stamp.Millisecond, stamp.Second}))))
	switch n := l.IntN(200); {
	case n < 4:
		l.files = append(l.files, &file{backup: l.backup()})
	case n < 6 && len(l.files) > 0:
		l.restoreFrom(pick(l.adversary, l.files))
	case n < 10:
		l.restartFrom(l.IntN(len(l.disks)))
	case n < 25:
		l.disks = nil // Every member has saved all, so no disk is older than this.
		l.check(l.commit(Command{Saved: &Saved{ByEnough: l.Applied.Revision}}))
	case n < 90:
		op := l.operation()
		op.Automatic, op.ID, op.MemberBuilds = false, l.Uint64(), nil
		if op.To != 0 {
			op.To += stamp.Timestamp(l.Uint64N(uint64(8 * stamp.Second)))
		}
		if op.is(Advance, Create) {
			for _, f := range l.files {
				f.advancedTo = max(f.advancedTo, op.To)
			}
		}
		l.submit(op)
	case n < 100 && len(l.asked) > 0:
		if op, ok := l.asked[RequestID(l.drawn)-RequestID(l.IntN(8))]; ok {
			l.submit(op)
		}
	default:
		if cmd := l.command(); cmd.Saved == nil && cmd.Submit == nil {
			l.check(l.commit(cmd))
		}
	}
}

func (l *lineage) submit(op Operation) {
	for _, f := range l.files {
		if op.is(Advance, Create) {
			f.advancedTo = max(f.advancedTo, op.To)
		}
	}
	l.drawn++
	l.asked[RequestID(l.drawn)] = op
	l.check(l.commit(Command{Submit: &Submit{Request: RequestID(l.drawn), Operations: []Operation{op}}}))
}

func (l *lineage) restartFrom(disk int) {
	era := max(l.Era, ids.EraOf(l.term)) + 1
	old, err := Load(l.disks[disk])
	if err != nil {
		l.t.Fatal(err)
	}
	l.Catalog, l.term = old, era.FirstTerm()
	l.now += 2 * stamp.Second
	clear(l.issuers)
	l.check(l.commit(Command{Restart: &Restart{}}))
}

func (l *lineage) restoreFrom(f *file) {
	next := formed(l.t, "", "", "")
	next.kept, next.now, next.drawn = nil, l.now-stamp.Timestamp(l.Uint64N(uint64(RestoreSlack))), l.drawn+100
	next.Horizon = Horizon{}
	next.do(Operation{Kind: Restore, Backup: f.backup, To: f.advancedTo})
	l.fixture, l.files, l.disks = next, nil, nil
	clear(l.issuers)
	clear(l.asked)
	l.check(Result{})
}

func (l *lineage) check(result Result) {
	l.disks = append(l.disks, l.Snapshot())
	for tenant := range ids.TenantID(14) {
		g := l.GroupOf(tenant)
		offset, suspended := l.OffsetOf(tenant)
		if g == nil {
			delete(l.issuers, tenant)
			if bound := l.BoundOfDeleted([]ids.TenantID{tenant}); bound < l.past[tenant] {
				l.t.Fatalf("deleted tenant %d passed its bound by %d ms", tenant, (l.past[tenant]-bound)/stamp.Millisecond)
			}
			continue
		}
		if g.Primary == "" || g.Seal.Covers(tenant) || suspended {
			continue
		}
		now := issuer{group: g.ID, epoch: g.Epoch}
		if l.issuers[tenant] != now && g.Floor+offset < l.past[tenant] {
			l.t.Fatalf("tenant %d goes back by %d ms", tenant, (l.past[tenant]-g.Floor-offset)/stamp.Millisecond)
		}
		l.issuers[tenant], l.past[tenant] = now, max(l.past[tenant], g.Ceiling+offset)
	}
	for _, outcome := range result.Outcomes {
		op := l.asked[outcome.Request]
		if outcome.Err != nil || !op.is(Advance, Create) {
			continue
		}
		for _, tenant := range op.Tenants {
			if _, suspended := l.OffsetOf(tenant); l.Owners.Of(tenant) != 0 && !suspended && l.least(tenant) < op.To {
				l.t.Fatalf("%s was confirmed, and tenant %d is %d ms short", show(op), tenant, (op.To-l.least(tenant))/stamp.Millisecond)
			}
		}
	}
}
