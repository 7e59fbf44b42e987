// Package witness keeps what running processes have told a store member that its disks may lack, and says who stands against a restart.
//
// Disks can forget, but a running process does not. A witness is a member or a server, heard lately, that remembers
// what the disks at hand lack: a cluster, a membership, or a committed entry. While it hears a witness, the store does not
// form, does not elect a leader in a restart, and takes no `tso init` or `tso restore`.
//
// A witness may be left over from a cluster that is gone for good, or may lie. So its word changes nothing that lasts,
// and an operator can overrule it. A server stops a store that is running only with a member's signature: see proofs.go.
//
// docs/recovery.md says what an operator does about witnesses. The rest of this comment has the special cases.
//
// # A store that has gone back
//
// A witness with a signature cannot be lying, unless it has had a member's key or disk. So stopping it does not end the
// wait. One such server halts the store, and so does one member whose log has a lost advance. If no operator's command
// is lost, the store restarts by itself above the lost ceilings, except when old disks start beside servers that have
// never stopped.
//
// When a member that did not go back starts, the store goes on from its log, unless the others have held an election
// since they went back, or are on copies. When the witnesses are overruled instead, the store restarts with every group
// above all that those servers knew it could reach, whatever the clocks read. Servers that knew of a change of members
// never join a store that lacks it.
//
// A member whose log may have commands that the store lacks keeps that log in a directory named kept-* before it joins,
// and logs an error.
//
// # Copied directories
//
// A restart that needs two or more copied directories waits until enough originals start, an operator vouches, or the
// servers' files do. The files vouch when most of the servers that ran last before the copies were made have started
// with them. Servers that stopped within 10 s of the last one count among those. No file, no original directory, and no
// entry that a copy has applied, may be later than the copies. In a store of six, two copies may be earlier than the
// rest. Once most of those servers run, overruling one of them accepts the copies too.
//
// Overruling a member on a copy vouches for it only while a log that late is in reach. The store restarts from the
// latest log that it can fetch, whoever is overruled. An empty member that is overruled copies that log first.
package witness
