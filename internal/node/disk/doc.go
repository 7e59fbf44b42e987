// Package disk keeps a store member's Raft snapshot, log and vote in one checksummed, append-only file.
//
// Saving a snapshot starts a new file, which compaction.go does in the background. The room for both files is taken beforehand:
// see room.go. check.go guards against what other programs do to the files. The format belongs to package raftlog, whose Encode and
// Decode are pure functions, so that the simulator can tear and corrupt the real bytes. Start with Open and Disk.Save.
//
// # Room
//
// A member's two files have 3 MiB each. In a large cluster each is the catalog's size and up to 48 MiB more. On XFS the
// member takes two more such files, since a copy of its directory shares the blocks of the first two. Other programs
// can then fill the volume, and ceilings and failovers go on. All this takes Linux, and a file system that overwrites
// in place.
//
// The catalog also grows by its records of commands. If it nears a member's room, the store refuses commands that a
// majority could not hold. Changes of members, revocations, and drains and removals of servers still pass.
//
// # Files that are lost or replaced
//
// As a member starts, a corrupt or unreadable log is set aside as raft.log.damaged, and another cluster's disk is
// refused.
//
// A running member checks at each save, and four times a second, that a member which started now would read its log
// back. If the log or its directory has been deleted, moved, replaced, overwritten or hidden by a mount, the member
// writes the log anew from memory, wherever --data now leads. `tso status` says so for ten minutes. Until that write
// succeeds, the member counts toward no commit, as if its disk were full.
//
// The member writes no log in a directory that another member has locked, nor over the log of another cluster that has
// groups. So a member whose volume was mounted only after it had started must be restarted. Any other log that it finds
// is moved to a directory named "kept-" and the time. If nothing shows that such a log has more than the member's own,
// the name ends in "-unsure", and the member takes that room back when it must.
//
// # Copies
//
// origin.go recognizes a directory that has been copied, even back over the original. It cannot recognize a snapshot of
// a whole volume, or a copy that makes no new file, as by `rsync --inplace` over the original.
package disk
