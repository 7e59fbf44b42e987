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

## Lists in parts

Applying off the lock does nothing for the crossing of links. At 50 KB a second, 100,000 IDs hold every later entry up for 18 s. So from cluster
version 6 the leader sends the list first, and the catalog only keeps it. The command's own entry names the list by its hash, and is checked and
applied as before. So there is no state in between that a restart, a backup or another command could meet. Parts double while they commit within
100 ms of the quickest, so quick links need six entries. The catalog keeps the last list, which costs a snapshot 900 KB at most, and spares a retry.

## What stands in the way

- **Entries are applied in order.** A failover or a transfer that begins during a job waits for it. In the run of 84 s, one call waited 976 ms
  behind a handover. A large entry now gives way to transfers that have begun, as it did to failovers.
- **A merge of 4,095 groups takes 20 s** on five shared cores, with no election. Each source copies the target's whole list.
- **Members that share too few cores still stall.** Beside a delete of 100,000 among three million, a member spent 6% of a core under its lock, yet
  single events took 290 ms, while six members' jobs and collectors shared five cores. See [starved members](../bugs/starved-members-keep-no-leader.md).
