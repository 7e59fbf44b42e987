# The store's work follows what changes, and not the number of groups or servers

Date: 2027-01-10

- **Problem.** With 100,000 groups a blackout cost its length and 6 to 8 s, and idle groups wrote 1.5 MB of log a second.
  With 600 servers, 1,000 creations and deletions a second filled a member's core, and sent 206 MB a second.
- **Choice.** Index the tenants without hashing. Let one raise cover all of a server's groups. Send a group's floor and
  seal only to its primary. Count the servers that have saved a command, where each answer searched them all.
- **Deciding figure.** A blackout of 1 s with 100,000 groups cost 9.8 to 11.8 s, and now 3.5 to 4.5. The deltas fell to
  18 MB a second.

All figures are from four cores of a busy machine, and of single runs unless several are listed.

## Loading

Four fifths of a load went into `owners.Table.Lists`, which works out each group's tenants. Its hash table scattered
neighbouring groups, so each of 20 million tenants cost a cache miss. Groups are numbered in turn, so an array does.

| `BenchmarkLoad`, s of CPU | before | now |
|---|---|---|
| 100,000 groups, 20 million tenants from `tso init` | 1.65 | 0.30 |
| 20,000 groups, 10 million random IDs | 0.76 | 0.57 |

No format changed, so every release's disk gains. Neither of these was built:

- **The index in the snapshot.** For random IDs it would nearly double the snapshot, at each compaction and each join.
- **An index that is built at its first use.** A creation needs it, so the core would stall under load, and not at its
  start. With lists that keep their changes apart, only a merge or a listing would. That is the way to the 0.4 s that
  random IDs still spend here.

A member that joins still loads twice: its own disk, in case the store must restart, and then the log that it is sent,
since it may not trust the first. No tenant waits for the second.

## Blanket raises

A routine raise listed every group, in the proposal, in the log and in the answer. From version 5 it names only the
revision of the server's view, and lists the groups that want more than they have. The catalog still keeps a ceiling
for each group, and passes over them in memory. One ceiling for each server would save that pass, which is 0.7 ms for
11,000 groups. But every reader of a ceiling would have to know, and those are the rules that keep order.

| | before | now |
|---|---|---|
| Raft's traffic at rest, with 600 simulated servers and 20,000 groups, MB/s | 9.9 | 1.6 |
| busiest member at rest, with 9 real servers and 100,000 groups, cores | 0.42 | 0.18 |

The answer names no group, so a server must know which it covers: those whose epochs began before its entry.
`spec/blanket.pml` has that rule and two more. The catalog's randomised test found that a server which left in the same
proposal was still told of a blanket.

## Brief deltas

A creation or a deletion sent its group's whole record, up to three times, to every server. Only the primary reads what
changes in it. From version 5 such deltas are `Local`. A primary gets them at once, and the others after their next
renewals, joined into one that has little more than the tenants. One in each 250 ms still goes to all at once, so a lone
command is as quick as before. A server refuses a brief that omits a group which it leads (`spec/brief.pml`).

| 600 simulated servers, 1,000 creations and deletions a second | before | briefs | and counted saves |
|---|---|---|---|
| deltas, MB/s | 211 | 18 | 18 |
| messages of deltas, thousands a second | 182 | 31 | 31 |
| a server's core | 0.021 | 0.006 | 0.004 |
| the leader's core | 2.10 | 1.90 | 0.70 |

The aim for the leader was 0.3, and is missed. At rest it takes 0.23 by the same measure, whose own system calls are a
sixth of the 0.70. The rest is spread evenly: applying entries, encoding briefs, renewals, and Raft.

**A wrong guess.** We took the feed for the leader's cost. Most was the wait for servers' files: each command forced a
tick, which judges every server, and each server's answer counted all the others.

**A mistake.** At first a brief had to begin exactly where the view ended, as other deltas do. A member knows only where
the view ended a round trip ago, and another member may have sent part of the run since. Servers 600 ms away then fell
behind and were dismissed: `TestClientsOnAFewFarIslandsAreAllServedInTime` failed in 6 runs of 24. A view now takes a
brief that passes through its position, and the test failed in none.

## One caller's commands

A command [waits for most servers' files](../bugs/command-was-in-no-file.md), in rounds that were 1 ms apart for each
server. That is now 0.1 ms, times the commands in the last round up to ten, so a stream of commands is paced as before.

| commands a second from one caller, simulated with zones 1 ms apart | 10 servers | 100 | 600 |
|---|---|---|---|
| 0.3.0 | 326 | 326 | |
| before | 102 | 12 | 12 |
| now | 188 | 102 | 20 |

That is still slower than 0.3.0, which waited for no file. Each round costs every server a sync, and the leader four
datagrams for each. Only a fixed committee of witnesses would end that, and it would change a rule of safety.
[That has since been done](thousand-servers.md#a-committee-of-files).

## On real processes

Six members and nine servers shared the four cores, with 100,000 groups and 20 million tenants. The builds ran in turn,
and the first was from just before these changes and [the quicker restart](quick-restart.md). Times are in ms.

| | before | now |
|---|---|---|
| longest wait in a blackout of 1 s | 9,773, 11,761, 11,820 | 3,522, 4,490, 4,341 |
| the last member has loaded, from the blackout's beginning | 8,865, 8,568, 9,689 | 2,258, 2,979, 2,906 |
| longest wait when a server is paused | 433, 302, 336 | 154, 217, 538 |
| its failover begins | 148, 168, 129 | 106, 158, 378 |

The aims were 3,000 and 60, and both are missed here. In one earlier run of each, the blackout cost 7,138 and 5,163 ms,
and the failover 108 and 97. Service returns 1.3 to 1.5 s after the last member has loaded, and one member alone loads
in 0.4 s. So members with cores of their own should meet the first aim, but that was not run. Nor was a blackout with
random IDs.

The failover has gained nothing that these runs can show. Its leases are long because the cores are crowded. Naming the
successors of 11,000 groups takes each member about 20 ms. And idle groups still cost work outside the log: each is in
its server's report of load every second, which takes 11% of a member's core, and the balancer's round takes 30 ms in
one step.

## A starved bare majority

Four members of six once took 5 s to elect a leader and 3 s to commit. We guessed at repeated elections. In [a simulated
restart](../../experiments/starved-majority.patch), each member ran for 0.5 ms between random pauses, 60 times for each
row.

| mean pause, ms | variant | s until the era opens: median, p90 | terms: median, p90 |
|---|---|---|---|
| 30 | | 1.1, 1.7 | 1, 2 |
| 60 | | 1.9, 3.0 | 1, 2 |
| 100 | | 3.9, 5.6 | 1, 2 |
| 100 | without the [longer wait for rivals](../bugs/crossed-pre-votes.md) | 4.1, 6.1 | 1, 2 |
| 100 | rivals' ties are broken in the first election too | 3.6, 5.9 | 1, 2 |
| 100 | an election timeout of 600 ms, and not 200 | 3.7, 5.4 | 1, 2 |
| 150 | | 9.1, 14.6 | 1, 3 |

So the guess was mostly wrong, and the wait for rivals adds nothing. One term is usually enough. But a restart is a
chain of messages and syncs, for the pre-vote, the vote, the leader's first entry, the clocks, the reservation and the
entry that opens the era. In a bare majority each link waits for the slowest member, and the whole takes about 35
pauses. No timer helps; only a shorter chain would. Nothing was changed. The real case was not reproduced.
