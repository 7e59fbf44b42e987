// Package restore is the operator's side of a restore, which `tso restore` and the public package admin share. It works out once
// what lead each tenant will get (plan.go). It holds that against the receipts of earlier restores and against what servers
// remember, records it, and reads it back from the store. Start reading at Request.Run.
//
// docs/recovery.md has the operator's steps. This comment has the argument, and the special cases.
//
// # Why a restore is safe
//
// No timestamp can pass a cluster's horizon, which is a limit that moves no faster than the clock. A backup holds the
// horizon and its time, so the new cluster can start above all that the old one issued, however long that one served
// on. The restore waits 15 s for the clock to pass that point, so the new cluster stays under the same horizon. The
// same file can therefore be restored again if the new cluster is lost too.
//
// The store restores only on a go-ahead, which expires in about a second. The command gives it after the wait and a
// last look for the old cluster. So a command that has ended, or is out of reach, restores nothing. If the command
// fails after its go-ahead, it says so.
//
// Moves, splits and merges that the backup lacks do no harm. Drains are kept by address, and so are the servers of
// pinned groups.
//
// # Looking for the old cluster
//
// The restore is refused if a member that the backup or a receipt names answers, before or during the wait. The command
// cannot see a member that is cut off, is over 2 s away, or joined later. Any cluster at those addresses counts if it
// has an ancestor in common with the backup, as store.ancestry in its status shows.
//
// An old address is no obstacle if it refuses connections, if nothing answers there, or if its name no longer exists.
// Whatever takes a connection must show that it has never had these tenants. A paused member, a lost status, a store
// without a leader, another authority's process and a proxy with nothing behind it all fail to show that. So does a
// name that cannot be looked up. The restore is then held until the operator gives --gone. A cluster that is seen to
// have the tenants stops the restore even so.
//
// # Advances
//
// The tenants that --advanced-to names need not be in the backup, and no other tenant is set ahead. A member's log line
// for an advance of over 100 tenants has only the highest target, advanced_to, which can be given without a tenant. A
// value that looks like a Unix time in nanoseconds needs --force. A backup whose date is in the future needs
// --old-clocks-ahead.
//
// An advance, and a creation above a value, first leave a note on the machine that makes them, named advance-*, in
// $XDG_STATE_HOME/tso or ~/.local/state/tso. A restore on that machine is refused until it covers each note of its line of
// clusters. Receipts are kept there too, besides beside the backup.
//
// A restore that goes beyond its file is itself an advance, and prints its target for a later restore that cannot see
// the receipt. To the servers' files, the arrival of an advanced tenant from another cell is an advance too.
//
// # Cells
//
// A restored cell drops the tenants that have left, and creates those that have arrived, above their past. Cells that
// are restored together answer each other. A backup from before the first `tso cell add` names no cell, so the restore
// asks those that it finds in these ways:
//
//   - Each cell calls the others every second, and so is heard if the new store has the old addresses.
//   - The servers' files name some cells, and those name the rest.
//   - `tso cell add` and `tso tenant transfer`, and their calls in package admin, leave notes, named cell-*, beside those of advances.
//     `tso restore` refuses to begin while a cell that a note names is out of reach.
//   - The operator runs `tso cell add` on the new store first.
//
// With no evidence at all, the cluster serves every tenant of its backup, and drops those that have left only when the
// cells meet.
//
// Two cells that have both been restored may have forgotten a transfer, so they share all their offsets. An --advanced-to that
// names no tenant in one of them then sets the other's tenants ahead too. `tso tenant transfer` and `tso cell remove` note
// offsets on the operator's machine, in files named cell-*-leads-*. Once the source is retired, a restore or a
// `tso cell remove --force` that falls short of such a note is refused, and prints the value to give.
//
// # Halting the old cluster
//
// Each member of a restored cluster calls the members of the last three clusters, four times a second. The calls need
// TCP with a round trip of 400 ms at most. Whichever cluster has those addresses obeys, if it has had the same tenants
// and was not restored later. It halts, or does not start, once any of its members hears two callers. Its status then
// has the successor's ID as store.replaced_by.
//
// A server that has served the restored cluster has that cluster's ancestors in its file. It joins none of them, even
// with --cluster, nor an earlier restore of the same tenants, and it tells any such store that it hears from. One
// server keeps that store from starting, and two halt it if it runs. A server that an operator overrules joins the old
// cluster, and from then on refuses the later one.
//
// # Callers
//
// A Go client or an agent follows only a cluster of its own line of restores that was restored later than its own. So
// it never follows a drill, and never goes back. It still withholds backward timestamps. It must be restarted if its
// own cluster was restored with clocks that were far ahead, or from a backup with a longer line than the new cluster's.
// Until then its calls time out, with ErrWrongCluster if the new cluster answers.
//
// # Drills
//
// A drill does not wait, leaves no receipt, asks no other cell, and never calls the live cluster. Its backups replace
// none of that cluster's. A real restore of a drill's backup needs --overrule, since it can neither look for the live
// cluster nor halt it. TiKV's client can reach a drill only through an agent that has --cluster.
package restore
