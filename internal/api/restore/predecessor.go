package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// lookInterval is store.SupersedeInterval. To import that would link Raft into every program that uses package admin.
const lookInterval = 250 * time.Millisecond

func membersOf(store report.Store) []ids.Address {
	return report.List(store.Members, func(m report.Member) ids.Address { return m.Address })
}

// replaceEarlierRestores adds the clusters that only receipts name to those that the restore replaces.
func (a *attempt) replaceEarlierRestores() {
	known, own := a.file.Ancestry(), membersOf(a.before.Store)
	var possible, certain []catalog.Predecessor
	for _, f := range slices.SortedFunc(slices.Values(a.receipts), func(x, y filed) int { return cmp.Compare(y.At, x.At) }) {
		into, _ := ids.ParseCluster(f.Into)
		if f.Members == nil {
			f.Members = a.file.Peers // Release 0.2.0 recorded none.
		}
		members := slices.DeleteFunc(slices.Clone(f.Members), func(m ids.Address) bool { return slices.Contains(own, m) })
		named := func(cluster ids.ClusterID) []catalog.Predecessor {
			return report.List(members, func(m ids.Address) catalog.Predecessor {
				return catalog.Predecessor{Cluster: cluster, Member: m, Stopped: a.now}
			})
		}
		switch {
		case known.HasAny(into):
			possible = append(named(into), possible...) // The file may have forgotten these addresses, where a later cluster can run.
		case f.Pending || into == 0:
			// Its cluster may be empty, or in other use. Under the name of the backup's cluster, it counts only if it was restored.
			possible = append(named(f.of), possible...)
		default:
			known, certain = append(known, into), append(named(into), certain...)
		}
	}
	a.sent.Predecessors = repeatsFirst(slices.Concat(possible, a.sent.Predecessors, certain), a.sent.Peers)
}

// repeatsFirst moves to the front each predecessor whose address comes again, later in the list or among some peers. The store
// keeps only the end of a long list, and one call to an address is enough.
func repeatsFirst(all []catalog.Predecessor, peers []ids.Address) []catalog.Predecessor {
	var repeats, rest []catalog.Predecessor
	for i, p := range all {
		if slices.Contains(peers, p.Member) || slices.ContainsFunc(all[i+1:], func(q catalog.Predecessor) bool { return q.Member == p.Member }) {
			repeats = append(repeats, p)
		} else {
			rest = append(rest, p)
		}
	}
	return append(repeats, rest...)
}

// checkNoOtherRestore returns an error if a receipt has appeared for a cluster that this restore would not replace. Of two
// restores that overlap, at least one sees the other, since each writes its receipt before its wait.
func (a *attempt) checkNoOtherRestore() error {
	known := slices.Concat(membersOf(a.before.Store), a.file.Peers, a.known)
	now, _ := findReceipts(a.dirs, a.file) // Any damage has come since vet.
	for _, f := range now {
		if f.Members != nil && !slices.ContainsFunc(f.Members, func(m ids.Address) bool { return slices.Contains(known, m) }) {
			return refusal(fmt.Errorf("another restore of these tenants has begun, into %s; two clusters would issue the same timestamps\n"+
				"agree on one cluster, and repeat the command for that one", report.Abridge(f.Members)))
		}
	}
	return nil
}

// checkStopped returns an error if a cluster that a restore of b replaces still answers.
func checkStopped(ctx context.Context, client cluster, b *catalog.Backup) error {
	if survivors := client.Survivors(ctx, b); len(survivors) > 0 {
		return refusal(fmt.Errorf("the old cluster is still running, at %s; two clusters would issue the same timestamps\n"+
			"stop all of it for good, then retry; or to rehearse, give --drill in place of --old-cluster-stopped", strings.Join(survivors, ", ")))
	}
	return nil
}

// whileSafe runs a restore, and calls it off if a check fails meanwhile, as when the old cluster starts. The new members become
// witnesses against that cluster only when the restore's wait is over, and it could serve before then.
func whileSafe(ctx context.Context, check, restore func(context.Context) error) error {
	watching, cancel := context.WithCancelCause(ctx)
	var looks sync.WaitGroup
	defer looks.Wait() // The caller goes on to change what the check reads.
	defer cancel(nil)
	look := func() {
		if err := check(watching); err != nil {
			cancel(err)
		}
	}
	looks.Go(func() {
		for dial.Sleep(watching, lookInterval) {
			looks.Go(look) // The last look may be stuck on a machine that was off.
		}
	})
	err := restore(watching)
	if err != nil && ctx.Err() == nil && watching.Err() != nil {
		return context.Cause(watching)
	}
	return err
}
