// Package serve runs a timestamp server as a real process: its core in a node.Shell, and the file in which it remembers its cluster.
//
// # The server's file
//
// The file has the cluster's ID, its members, the clusters that it has replaced, a member's signature on a recent log
// entry, the latest advances, and the revoked keys. The server writes it about once a second, and more often while
// commands come or groups change. It is named after the server's address and the cluster's ID, so servers can share a
// directory. It is in the first of these directories that applies:
//
//  1. The one that --data names. No other is then tried.
//  2. $XDG_STATE_HOME/tso, or without that variable ~/.local/state/tso, if it can be written.
//  3. /var/tmp/tso-UID, unless another user owns that.
//
// The server serves all the same if the file is missing or damaged, or if its disk is full, read-only or hung. It logs
// a read or a write that fails, and keeps trying to write. It waits for the file only as it starts, for 3 s at most.
//
// # What depends on the files
//
//   - An advance takes effect, and any other command is confirmed, only once most of the live servers have saved it, or
//     after half a second. Once such a wait has run out, commands skip it until the servers have caught up. A stream of
//     routine commands waits only for a committee of the servers: see confirmations.go in core/store.
//   - A server keeps the files of its last 32 clusters, and refuses their revoked keys in any. A new store refuses an
//     init or a restore that would start a tenant below what the files show. An operator can overrule that for ten
//     minutes.
//   - That store takes neither command until it has read the files of every server that it has heard of. A server that does
//     not answer, or cannot read a file of another cluster, holds both up until it does or is overruled.
//   - A server that restarts with the same --store joins only a cluster that it has been in, one that was restored from
//     that, or one that has no tenants yet. So it needs --cluster if it was down during a new init, or has since lost
//     that cluster's file and kept an earlier one. A file that it cannot read counts as a cluster's that had tenants.
//   - Until it has groups, a new store revokes the keys that two servers' files list, and takes no command from a key
//     that one file lists.
package serve
