# The disk can ask for the whole log

Date: 2027-01-09. Two kinds of bug had one cause: the disk could only take what the core gave it. So it could mend
neither [a log that had been deleted](../bugs/saves-into-deleted-files.md) nor
[one that had outgrown its room](../bugs/room-had-two-owners.md). It may now ask the core, at any moment, for a snapshot
of all that has been saved. Six cases that lost data or stopped saves on real processes pass with that.

Only the chosen option of each table was built.

| when the log is lost | why not, or why |
|---|---|
| Exit | One script that cleans every machine would stop all members, and with them the last copies of the catalog. |
| Fail every save | Safe, but the only remedy is a restart, which loses the copy in memory. |
| **Write it anew, and fail saves until that works** | The member has forgotten nothing, so it need not be proven again. |

| to notice a change | why not, or why |
|---|---|
| inotify | It is Linux's alone, comes late, and misses a mount over the directory. |
| Read the file at each save | A log can be over 100 MB. |
| **Its identity, time, length and last header at each save; a megabyte's checksum at each tick** | A changed time alone causes a whole read, so `touch` is no loss. |

| to stay in the room | why not, or why |
|---|---|
| A better estimate in the core | It would still be an estimate, and one append of a catch-up can exceed any margin. |
| Tell the core the real sizes | Every failure of the background work would need a message too. |
| **The disk decides** | It has the measures. The core still compacts, to bound its memory and the time of a replay. |

To the protocol, a save is still either done or pending, so no model changes.

A first version let the saving goroutine outlive its member. It then put back a directory that a test was removing, and
could have taken the stopped core's silence for an empty log.
