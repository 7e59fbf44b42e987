# Tenants are kept in a packed table that never changes

Date: 2027-01-08

- **Problem.** Every member and server held a Go map of all tenants, and built or encoded it in one step. With 10
  million tenants a server held 816 MiB and a member 975, a first view took 4.2 s, and a member was ready after 11.7 s.
- **Choice.** A persistent B+ tree whose leaves have the same bytes in memory, on a disk and in a message
  (`core/owners`). A copy is free, so snapshots and views are encoded, decoded and saved outside the core's lock.
- **Deciding figure.** With the tenants of `tso init`, a server holds 109 MiB and a member 358 at most, and a first view
  is followed in 1.7 ms. With random 64-bit IDs they hold 269 and 579.

---

All figures are of 10 million tenants in 20,000 groups, under TLS, from `tso-lab bench tenants --secure --servers 3`.
Four members, three servers and the load shared four cores of a machine with a load average of 45, so each is of one
noisy run.

| IDs | `init` | dense | sparse | random |
|---|---|---|---|---|
| bytes a tenant in the table | 0.1 | 2.1 | 5.1 | 9.1 |
| a search that misses the caches, ns; a map takes 870 | 400 | 580 | 860 | 1,210 |
| server; member, MiB at rest | 90; 200 | | 129; 246 (2,000 groups) | 197; 402 |
| a member is ready, s | 1.7 to 2.3 | | 2.7 (2,000 groups) | 3.9 |
| served after a blackout, s | 2.0 | | 1.8 (2,000 groups) | 2.4 |

Among 40,000 tenants a search takes 54 ns, and a map 49.

**What each change gained.**

| change | gain |
|---|---|
| Leaves as `init` lays them out have no rows, and a group's list is a progression | `init` takes 0.2 s, from 3.7 |
| `Freeze` copies only groups and the ledger; a link's goroutine encodes | a snapshot holds the lock for 1.7 ms |
| A branch's arrays are inline, and a leaf's bound comes from its parent | a cold search of random IDs, from 1,440 ns to 1,210 |
| The collector is paced by what it must scan, and gives memory back after a burst | the second alone: a server at rest, from 321 MiB to 197, and a member that has joined, from 854 to 475 |
| Compaction goes to a new file in the background, without a second copy, at a different pace in each member | the last two: p99 of a creation with random IDs, from 874 ms to 239 |
| A provisional member clones its catalog; a joining one loads its log outside the lock | its longest step, from 512 ms to under 135 |

The log is compacted at 32 MiB, or after about 16,000 commands, whatever the snapshot's size. At four times the snapshot
it could have had 2 million commands to replay.

**Restore.** The first attempt put the whole backup in one entry, as before. With 90 MB it never ended: while the entry
was sent and saved, the members elected another leader. The tenants now go ahead in entries of 512 KiB. That worked
once, and then failed twice. Leaders were being deposed every 3 s, and each attempt began again. The likely cause was
the `append` that gathered the file: Go cannot interrupt a long copy, so a collection stops the whole process until it
ends. With the pieces joined one by one, and parts that the store has already left out of the log, four restores of four
succeeded. 10 million take 5 s, and 20 million 13.

**Considered, and not built.** A hash table with copy-on-write shards would take fewer cache misses for random IDs, but
10 bytes for every tenant, and `init` would have to visit each. Without a list for each group a member would hold 80 MiB
less, but a merge would scan every tenant.

**Wrong guesses.** A smaller snapshot was expected to need less time. But loading it still indexes every tenant, and the
simulator showed logs being sent twice, so `ApproximateBytes` still counts 5 bytes for each. And `omitzero` does nothing
for a `toarray` struct: a new field changed every command's digest, which the released logs caught.

**What is left.** These steps still take over 10 ms: `init` (60 to 135 ms, for the groups), the last entry of a restore
(0.9 s), a snapshot that Raft sends to a follower, and a command of 100,000 random IDs (140 ms). Costs that follow the
number of groups remain too. With 6,667 on each server, p99 is 5.7 ms and a failover 84 ms, against 1.2 and 39 with
40,000 tenants in 2,000 groups.
