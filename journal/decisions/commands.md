# Commands take effect in order, and each entry does bounded work

Date: 2027-01-04

- **Problem.** A command that had timed out could finish after a later one, and undo it. And one large command could
  stall every tenant.
- **Choice.** The store answers "busy" while an unfinished transfer names the same things. Plain limits bound the work
  of each command and log entry.
- **Deciding figure.** The options were reasoned. One delete of 100,000 tenants had stalled the others for 49 s;
  afterwards they waited 29 ms at most.
- **Superseded in part.** A member's snapshot [no longer delays leases](grants.md), and the largest store
  [restarts in under 4 s](store-failures.md#members-logs).

---

## Order

**Problem.** A command was planned against the catalog as it stood, ignoring transfers under way. A review let `tenant delete 1` time out behind a
stalled primary, and then ran `tenant create 1`. That found nothing to do and was confirmed; then the delete finished. A second copy of a queued
command could do the same.

**Options** (reasoned).

1. One queue, strictly in order. A move that waits 30 s for its target would hold up every other command, and a standby's claim too.
2. A later command cancels the earlier. Each pair of kinds needs a rule, and a sealed transfer needs undoing.
3. Queue the later command in the catalog, and plan it at its turn. The catalog then holds waiting commands of any size.
4. Answer "busy" while an unfinished transfer names the same tenants, groups or server. The leader's shell repeats the command.

We chose 4. A command that times out while it is busy has left nothing behind. The same answer serves a full queue, an advance that
waits for the members, and a drain that needs several rounds. And since nobody else can name a queued transfer's tenants, it can no longer be
split up while it waits, which removed most of the replanning.

**A relative.** A deposed leader handed out a backup that lacked a confirmed advance, and a restore went back 48 hours. A backup now waits for
Raft's ReadIndex. So do a dry run and the leader's status, which were stale in the same way. Every refusal of a real command now comes through the log.

## Bounds

**Problem.** One delete of 100,000 tenants stalled all others for 49 s. Tombstones were the worst of it, and [are gone](offsets.md). Reading the
rest for the same fault, we found more: one entry could seal and carry any number of transfers; a merge moves a group of any size in one entry;
splits that ran side by side could pass the limit on groups, after which a backup was refused; and a catalog at its limits did not fit in a message.

**Options** (reasoned). A command could keep a cursor in the catalog and go on for many entries, which allows any size but makes the queue a scheduler.
Or the shell could send it in parts, but then it is no longer refused or started whole. We chose plain limits (`internal/core/catalog/limits.go`):
a command changes 4,096 groups at most, and a group has 250,000 tenants at most. Within a command, only a fixed amount of work is sealed at once.

`--lease` allowed 5 s, which was never simulated, and missed the 10 s in 12 of a review's 2,000 seeds. Its limit is now 3 s, and seeds draw every length up to that.

## At the limits

Tests now build a catalog that has reached every limit at once, with the longest IDs and names. Its snapshot has 108 MB, or 147 MB with a
restore behind it, and a frame holds 201 MB. Its backup has 39 MB of a possible 50, and its status 104 MB of 134. Six minutes of
`FuzzLargestCommands` (only 435 inputs, since each copies that catalog) found nothing beyond what its seed had.

A **bystander** is a tenant that a command does not name. These are its longest waits in milliseconds, from `BenchmarkBystander` in `test/`:
three members, three servers, a 250 ms lease, and commands of 100,000 tenants or 4,096 groups (1,000 in the smallest cluster). The last
column is from `BenchmarkLongestEntry`: the longest entry on the largest catalog, decoded and applied at a member, and followed at a server.
**The machine was busy with other work** (32 cores, a load of about 20), and each figure is from one run, or the worst of three in the last column.

| groups; tenants | 2,000; 40,000 | 100,000; 400,000 | 100,000; 4,000,000 | longest entry: member, server |
|---|---|---|---|---|
| idle for 15 s | 4 | 43 | 85 | |
| create; with `--above` | 14; 11 | 29; 29 | 22; 91 | 148, 26; 183, 29 |
| delete | 0 | 29 | 19 | 43, 0 |
| move; split; merge | 1; 16; 1 | 36; 26; 18 | 25; 21; 24 | 40, 0; 40, 16; 53, 50 |
| handover; drain; pin | 0; 6; 1 | 17; 57; 19 | 27; 29; 16 | 6, 0; 4, 0; 6, 5 |
| dry run; status; backup | 0; 0; 0 | 18; 34; 26 | 17; 18; 18 | |
| a repeated restore | 0 | 6 | 61 | |
| a server restarts; a member restarts | 4; 5 | 71; 62 | 34; 117 | |
| *until served, after killing every member* | 2.3 s | 7.0 s | 10.3 s | |
| *until served, after a restore begins* | 0.3 s | 1.8 s | 5.4 s | |

With the whole cluster of 400,000 tenants on two of those cores, a bystander of a create and a delete waited 429 ms.

What the first runs found:

| symptom | cause | change |
|---|---|---|
| A command was accepted, and failed half done | Room in a group was checked without the transfers in the queue | Room counts the queue (`room.go`), and a carry checks nothing |
| At 100,000 groups a delete got a server revoked, and bystanders waited 1.8 s. A move took 21 to 31 s | A server went through all its groups for every delta | It looks at those that the delta names |
| A drain among 8,192 servers took 15 s of CPU | Every server was sorted for each group | Only if no standby will do, and that counts as work |
| An advance of 100,000 tenants held a member for 205 ms | Each tenant's shortfall was worked out up to four times | Once: 136 ms |
| A new server held up bystanders for up to 159 ms | Every member encoded the whole view, to learn its size | Only the server's source does |
| A member took 12 s to rejoin, and the store 20 s to restart | Each repeated Join got a new snapshot. Each was loaded twice, and a load looked up every tenant again | One snapshot, loaded once |
| A restore took 6 to 12 s; four elections in one run | The client's repeats could each put the backup in the log again | One whole backup at most |

We had guessed that `Apply` would be the trouble. The worst stall was in the servers, and no benchmark of the catalog would have shown it.

**What is left.** A member still encodes its snapshot under its lock, for about 200 ms at 4,000,000 tenants. While another member is down,
leases can lapse for that reason: one rejoin cost a bystander 354 ms. A member at that size takes several seconds to load its disk and replay
its log before it answers at all, which is why the store's restart ends near 10 s; two other runs took 10.8 and 11.1 s, and one with a short log 5.9 s.
