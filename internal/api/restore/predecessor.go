package restore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

// gone is the value of --gone.
type gone struct {
	addresses []ids.Address
	clusters  catalog.Ancestry
}

// parseGone reads lists of addresses and IDs of clusters, with commas between.
func parseGone(lists []string) (g gone, _ error) {
	for _, word := range address.Split(strings.Join(lists, ",")) {
		if id, err := ids.ParseCluster(word); err == nil || word == id.Hex() { // A receipt has zeros if its store had yet to form.
			g.clusters = append(g.clusters, id)
			continue
		}
		parsed, err := address.ParseList(address.NoPort, word)
		if err != nil {
			return g, fmt.Errorf("--gone has %q; it takes addresses with their ports, and IDs of clusters in 16 hexadecimal digits", word)
		}
		g.addresses = append(g.addresses, convert.Strings[ids.Address](parsed)...)
	}
	return g, nil
}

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
			if len(members) == 0 { // Its callers follow only a cluster that is known to have replaced it.
				members = f.Members[:min(len(f.Members), 1)]
			}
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

// checkEarlierRestoresEnded returns an error while a receipt names a cluster that may run unseen, and that the operator has not
// named. The operator's word about the old cluster may come from somebody who has never heard of that one.
func (a *attempt) checkEarlierRestoresEnded() error {
	replaced := slices.Concat(a.file.Ancestry(), a.gone.clusters)
	for _, f := range a.receipts {
		if !f.Pending {
			replaced = append(replaced, f.Lineage...)
		}
	}
	var lines, unseen []string
	for _, f := range a.receipts {
		into, _ := ids.ParseCluster(f.Into)
		silent := slices.DeleteFunc(slices.Clone(f.Members), func(m ids.Address) bool { return !a.watch.Silent(m) })
		if replaced.HasAny(into) || f.Members != nil && len(silent) == 0 {
			continue
		}
		why := "its addresses are not on record"
		if f.Members != nil {
			why = "nothing answers at " + report.Abridge(silent) + ", which may only be cut off"
		}
		lines = append(lines, fmt.Sprintf("\n  cluster %s, at %s, by %s: %s", f.Into, dateOf(f.At), f.path, why))
		replaced, unseen = append(replaced, into), append(unseen, f.Into)
	}
	if unseen == nil {
		return nil
	}
	return refusal(fmt.Errorf("nothing was restored, since these tenants have been restored before, into a cluster that may be still running:%s\n"+
		"restore its own backup if you can; otherwise make sure that it has stopped for good, and add --gone %s", strings.Join(lines, ""), strings.Join(unseen, ",")))
}

// checkNoOtherRestore returns an error if a receipt has appeared for a cluster that this restore would not replace, or one that
// cannot be read. Of two restores that overlap, at least one sees the other, since each writes its receipt before its wait.
func (a *attempt) checkNoOtherRestore() error {
	known := slices.Concat(membersOf(a.before.Store), a.file.Peers, a.known)
	now, err := findReceipts(a.dirs, a.file)
	if err != nil {
		return refusal(err)
	}
	for _, f := range now {
		if f.Members != nil && !slices.ContainsFunc(f.Members, func(m ids.Address) bool { return slices.Contains(known, m) }) {
			return refusal(fmt.Errorf("another restore of these tenants has begun, into %s; two clusters would issue the same timestamps\n"+
				"agree on one cluster, and repeat the command for that one", report.Abridge(f.Members)))
		}
	}
	return nil
}
