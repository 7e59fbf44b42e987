# A member does slow work outside its events

Date: 2027-01-10

- **Problem.** A member sends no heartbeat during an event. One creation of 100,000 random IDs took it 400 ms among ten million, and a leader
  that is silent for 200 ms is replaced. Six members and four servers on five cores logged a new leader 788 times in 90 s, and had not finished.
- **Choice.** An event applies one page of entries. A slow entry is applied to a clone of the catalog, outside the lock. Snapshots, a server's
  next table of owners and large dry runs are worked out there too. A long list of tenants goes ahead of its command in parts.
- **Deciding figure.** On those five cores, with three servers under 1,000 calls a second, ten million IDs took 84 s, with no election and no failover.

## Where the time went

One creation among 8 to 10 million, with 20,000 groups, on one core. Random IDs touch nearly every leaf of the table, which has 90 MB.

| part | before | after | by |
|---|---|---|---|
| rewriting the leaves | 153 ms | 69 ms | copying a leaf's bytes around its new rows, and not unpacking it |
| looking the tenants up | 143 ms | about 75 ms | three passes and not four; 32 searches side by side, so that their cache misses overlap |
| the whole entry | 350 ms | 170 ms | |

That is still five leases, so making it quick could not be the fix. It matters all the same, since later entries wait for this one.

## The options

| option | for | against |
|---|---|---|
| Entries of 4,096 tenants, each taking effect | simplest | A command would no longer take effect whole. |
| Such entries into a hidden table, and a last one that shows it | every entry is quick | Each check of the last entry needs a pass over all the tenants again, or a rule for every command that can come between. It does nothing for merges, offsets or restores. Not built. |
| A table in levels, as in an LSM tree | quick on servers too | Every request would pay a second search. Not built. |
| Heartbeats from a goroutine of their own | no change to the work | A leader that is really stuck would look alive, and a follower would still answer no append. Not built. |
| **Applying to a clone** | one mechanism for every kind of entry; no new rule of the log, so it works at cluster version 5 | Later entries still wait. A clone costs a pass over the groups and offsets. |

The heartbeats still come from the lock that does the work. So a member that is stuck there is replaced exactly as before. One that is stuck in a
job says that it is unhealthy, once a majority has applied the entry: at once if a failover waits.

A member may now know of commits that it has not applied. We looked for what had relied on the opposite, and found two things, both about changes
of members. Such a member must not campaign (`spec/backlog.pml`), nor take a snapshot. Reads already went by what is applied.

## Wrong guesses

- **That an entry is slow if much is sealed.** Servers repeat their confirmations, and each repeat then cost a clone of 100,000 offsets. A delete of
  100,000 tenants had not ended after two minutes. Only the transfers that the entry can carry count now, and it takes seconds.
- **That applying was all.** With that fixed, `tenant create --above` and the delete after it still brought 30 to 47 lines of a new leader. The
  leader spent 300 ms under its lock on the dry run and on the report. Those read a clone now, and the same runs logged 11 and 1.
- **That smaller parts are safer.** Parts of 1,024 tenants deposed the leader at 50 KB a second. A link reports only a message of over 16 KB as
  large, and a smaller one held up the probes unexcused. The least part has 4,096.
- **That a part should be judged by the quickest so far.** The second was then always doubled, and held the log for 1.6 to 3.4 s at 50 KB a second.
- **That a failover passes between parts by itself.** Each of its entries waited behind one, and at 16 KB a second it missed the 10 s. The next part
  now gives way to a failover, for up to 2 s.

## Lists in parts

Applying off the lock does nothing for the crossing of links. At 50 KB a second, 100,000 IDs hold every later entry up for 18 s. So from cluster
version 6 the leader sends the list first, and the catalog only keeps it. The command's own entry names the list by its hash, and is checked and
applied as before. So there is no state in between that a restart, a backup or another command could meet. Parts double while they commit within
300 ms, beside syncs and distance, so quick links need six entries. The catalog keeps the last list, which costs a snapshot 900 KB at most, and spares a retry.

## On 32 cores

Six members and nine servers under TLS, with 10,000 calls a second: `experiments/scale merge bulk above restore`, three runs. The host withheld much CPU
in the last two. These three steps had no election and no failover.

| step | took, s | longest call, ms |
|---|---|---|
| a merge of 4,095 groups | 10, 14, 16 | 205, 221, 194 |
| ten million random IDs | 45, 59, 61 | 62, 180, 173 |
| 100,000 created above a value, and deleted | 8, 11, 10 | 90, 171, 147 |

The first run's restore had no election, and no event of over 20 ms. Our time limit cut the other two short, and one of them had an election during
the upload, after a stop of 343 ms. The likely cause is a collection that waited for the copy of the file, which Go cannot interrupt. In a small
program, joining 100 MB stopped the world for 86 to 110 ms, and for 12 to 14 once the pages had been touched first. `codec.Buffer` does that now.
gRPC's own copy of a backup, and a follower's of a snapshot, remain.

## The patches that might have gone

| removed | result |
|---|---|
| `largeEntryMustWait` | Behind twelve slow commands a failover took 3.6 s. It stays, and now has a test. |
| the allowances for thin links | Three scenarios fail, since a part is still large there. They stay, and snapshots need them too. |
| `linkQueue` | Not measured. It answers a thousand waiters for the lock, and not a long event. |

## What stands in the way

- **Entries are applied in order.** A failover or a transfer that begins during a job waits for it. In the run of 84 s, one call waited 976 ms
  behind a handover. A large entry now gives way to transfers that have begun, as it did to failovers.
- **A merge of 4,095 groups takes 20 s** on five shared cores, with no election. Each source copies the target's whole list.
- **Members that share too few cores still stall.** Beside a delete of 100,000 among three million, a member spent 6% of a core under its lock, yet
  single events took 290 ms, while six members' jobs and collectors shared five cores. A second run of ten million on those
  cores took 109 s, and had elections and one failover in its last ten seconds. See [starved members](../bugs/starved-members-keep-no-leader.md).
