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
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// lookInterval is store.SupersedeInterval. To import that would link Raft into every program that uses package admin.
const lookInterval = 250 * time.Millisecond

// maxSiblings leaves room among a cluster's predecessors for the backup's own.
const maxSiblings = 2

func membersOf(store report.Store) []ids.Address {
	return report.List(store.Members, func(m report.Member) ids.Address { return m.Address })
}

// replaceEarlierRestores makes the restore treat the latest clusters that only receipts name as it does the backup's own: they
// must have stopped, and the new members will keep calling them.
func (a *attempt) replaceEarlierRestores(ctx context.Context) error {
	known, own, replaced := lineageOf(a.file), membersOf(a.before.Store), 0
	for _, f := range slices.SortedFunc(slices.Values(a.receipts), func(x, y filed) int { return cmp.Compare(y.At, x.At) }) {
		into, _ := ids.ParseCluster(f.Into)
		if f.Members == nil {
			f.Members = a.file.Peers // Release 0.2.0 recorded none.
		}
		members := slices.DeleteFunc(slices.Clone(f.Members), func(m ids.Address) bool { return slices.Contains(own, m) })
		if into == 0 || slices.Contains(known, into) || len(members) == 0 || replaced == maxSiblings {
			continue
		}
		if f.Pending { // Its cluster may be empty, or in other use. It is in the way only if it says that it was restored.
			a.siblings = append(a.siblings, &catalog.Backup{Cluster: f.of, Peers: members})
			continue
		}
		replaced++
		known, a.siblings = append(known, into), append(a.siblings, &catalog.Backup{Cluster: into, Peers: members})
		if a.before.Store.ClusterVersion >= version.Witnesses {
			a.sent.Predecessors = slices.Concat(a.sent.Predecessors, report.List(members, func(m ids.Address) catalog.Predecessor {
				return catalog.Predecessor{Cluster: into, Member: m, Stopped: a.now}
			}))
		}
	}
	return checkStopped(ctx, a.into, a.siblings...)
}

// checkStopped returns an error if a member of any backup's cluster answers.
func checkStopped(ctx context.Context, client cluster, backups ...*catalog.Backup) error {
	var asking sync.WaitGroup
	found := make([][]string, len(backups))
	for i, b := range backups {
		asking.Go(func() { found[i] = client.Survivors(ctx, b) })
	}
	asking.Wait()
	if survivors := slices.Concat(found...); len(survivors) > 0 {
		return refusal(fmt.Errorf("the old cluster is still running, at %s; two clusters would issue the same timestamps\n"+
			"stop all of it for good, then retry; or to rehearse, give --drill in place of --old-cluster-stopped", strings.Join(survivors, ", ")))
	}
	return nil
}

// whileSafe runs a restore, and calls it off if a check fails meanwhile, as when the old cluster starts. The new members become
// witnesses against that cluster only when the restore's wait is over, and it could serve before then.
func whileSafe(ctx context.Context, check, restore func(context.Context) error) error {
	watching, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	look := func() {
		if err := check(watching); err != nil {
			cancel(err)
		}
	}
	go func() {
		for dial.Sleep(watching, lookInterval) {
			go look() // The last look may be stuck on a machine that was off.
		}
	}()
	err := restore(watching)
	if err != nil && ctx.Err() == nil && watching.Err() != nil {
		return context.Cause(watching)
	}
	return err
}
