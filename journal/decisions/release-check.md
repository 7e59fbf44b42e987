# An independent check of release 0.4.0

Date: 2027-01-10

- **Problem.** Some changes had had no independent check, and more landed on the day of the release.
- **Choice.** A checker that wrote none of them read the product's diffs from bdc97298 to ea11bd05, and recorded real processes
  under faults at eight commits on the way. It had four cores of a busy host.
- **Deciding figure.** No run gave a duplicate or a step back, or lost a command. The only valid run that waited over 10 s was
  `clock-one-wrong` (C77). Two starved runs under TLS did too.

## The promises

| promise | judged by |
|---|---|
| [1 to 3](../../docs/guarantees.md): no duplicate, step back or guess, across failovers, moves, merges and splits | the outside check, and the recorders below |
| 4: service within 10 s, also in the three failures at scale | the outside check; the recorders of cells and of rests |
| 5 to 8 and 12: unknown tenants, commands, advances, old disks and bounds | the outside check, and the recorder of commands |
| 9 and 11: one wrong clock, and nearness to real time | the outside check |
| 10: a backup holds what was confirmed | the restores below |
| 13: the calls for snapshots | **not checked** |
| Users of 0.3.0 lose nothing | `upgrade`, `upgrade-disks`, `upgrade-crashes`, and recorders of mixed builds |

## What ran

Waits are the longest of a Go client, and of any caller, in seconds. A starved run is judged only for its answers.

| commit | episode of the outside check | shape, seed | waits | verdict |
|---|---|---|---|---|
| bdc97298 | `upgrade`, twice | 4+tls, 1 | 6.7, 7.3; 5.0, 5.2 | starved |
| | `upgrade-disks` | 6, 1 | 2.1, 2.3 | held |
| | `upgrade-crashes` | 4, 1 | 2.3, 2.5 | held |
| | `clock-one-wrong` | 6, 71 | 3.5, **12.8** | broke 4d |
| | `crowd-readers` | 4, 71 | 0.7, 3.1 | broke 67 |
| 1eb880f6 | `members-jitter` | 6, 74 and 72 | 3.0, 3.2; 2.4, 3.1 | held; they had waited 22 and 26 s, on three cores |
| | `clock-one-wrong-careful` | 6, 71 | 3.3, 6.8 | held |
| | `upgrade` | 6, 2 | 2.3, 2.5 | held |
| 13aaf2b0 | `disk-slow`; `ahead-failovers` | 4, 1 | 7.5, 7.5; 1.2, 1.2 | held |
| 8a484e1e | `old-majority-forced`; `upgrade-crashes` | 4, 1; 4, 3 | 1.0, 3.1; 2.1, 2.1 | held |
| | `power-cuts`, twice | 6, 1 | 4.2, 4.2; 5.5, 5.7 | starved |
| 7f250c59 | `half-disks`; `upgrade` | 4, 1; 4, 5 | 1.2, 1.2; 1.8, 2.1 | held |
| cedeb57f | `ahead-gathered`; `sick-server` | 4, 1 | 2.9, 3.2; 0.2, 0.2 | held |
| 8e9314c9 | `upgrade`, twice | 4+tls, 7 | **11.1, 12.2; 10.6, 12.0** | starved |
| | `upgrade-disks` | 4, 7 | 2.2, 2.2 | held |
| 27c14369 | `upgrade` | 4+tls, 7 | 4.2, 4.2 | held |
| | `brief-120`; `brief-stall`; `brief-merge` | 4, 7 | 0.3, 3.1; 1.3, 3.2; 0.2, 3.1 | held |

Three recorders ran besides. They are scratch programs, and are not kept.

- **Commands.** Callers of every protocol and operators' commands meet overlapping kills, pauses, cuts and bad disks. Five runs had
  520,000 answers. Three mixed 0.3.0 with this build until they were finalized, and two had 16 or 18 servers, and so gatherers.
  A sixth was stopped before its verdict.
- **Cells.** Three linked cells transfer tenants, and create, advance and delete the same IDs at once, while their processes are killed and
  paused. One, two or three are restored from random backups, with no server's file. Seven runs had over 45 restores. In the four
  since e0e4cb7c, each restore was told only of its own cell's advances. No tenant went back, or ended in two cells. With a forced link and
  an untold advance, the judge found both. Three earlier controls were too weak to show anything, so the load was sharpened.
- **Rests.** A hundred resting servers are killed or paused, four at a time, by thirds, or with the store. The longest wait after any of
  16 faults was 4.5 s.

## What was found

**A silent cell can hold up another cell's tenants.** That is the price of [IDs in common](common-ids.md), and breaks promise 4, but the
known issues lacked it. It is now CE1, and known from the code: first calls wait for a cell that was never linked, for an ID within the span in common, and for
every ID if a cell fails between a link or its restore and the comparison. With three linked cells, a new client was served in 53 ms at most while one or two were down,
empty, or restored and waiting.

**The [fix for slow clocks](../bugs/started-under-slow-clocks.md) is sound, and narrower than it read.** It applies only if the clocks return
within 5 s, since the log's time stands still meanwhile. [jumps.pml](../../spec/jumps.pml) now models clocks that are set back and
return. It has 2,843 states, and needs each of its four new rules.

**`clock-one-wrong` is C77.** The late caller spent 3 s at each of two members that were off, and did so again after its old streams
were reset. The earlier wait of 10.2 s left no record. Callers that ask silent members last waited 6.8 s.

**`crowd-readers` is traced only in part.** It broke promise 67 again: 298 ms beside the readers, and 118 ms without. The longest waits
came with a change of the store's leader and two lapsed leases, while the balancer began some 90 operations a second. The load itself was
up to 51 ms late then, and a lease had lapsed before any reader ran. Release 0.3.0 kept the promise in one run, with the cores 90% busy,
but changed its leader as often. So four cores are too few to judge 50 ms, and one pair of runs shows no regression, nor its absence.
It needs an idle machine.

**Two starved runs of `upgrade` under TLS were late,** after the last blackout, while the simulator ran on every core. In the one whose logs
were read, all servers led again within 2 s. Every late call was on TCP, and handshakes were being given up. Go clients on UDP waited 7 s at
most. The same seed held when it was not starved. So a crowd of TLS streams that is short of CPU can still miss the 10 s.

**Suspicions that were wrong.**

- That a [lull](../../internal/core/catalog/transfer.go), which no snapshot holds, or the ranking of successors could part members from each
  other or from 0.3.0. Neither has a gate. By reading, both make the old choices.
- That claims against a primary which has hung up are held for ever, though it renews with three other members. Repeated claims go to
  each member in turn. With a firewall that reset its other connections, the tenant was served 1.6 s after it asked, at most.
- That a restored cell which waits for a third keeps the first from vouching. Its author had mended that.

## Changes to tests

| change | verdict |
|---|---|
| More cores for tests, in `cores.txt` | No limit, load or seed changed. But they no longer show a store that is short of CPU under the race detector. |
| The chaos run's callers have their own process | As strict: the same load and judge, and one clock for both processes. The proxies are now quicker in an outage, which no test meant to slow. |
| The scenario of busy members under jitter | Stricter. It lost its mark at the same capacity, and a harsher one has the mark. |
| The judge of jumps, for a deleted tenant (ae15b206) | Looser only by what the tenant's group was allowed in the same entry, as for a move. Right. |
| `Recovers` waits for a primary | As strict, since that wait counts toward its 10 s. |
| The README's list of known issues | As strict on IDs, and now checks causes and bold type. Looser on order: worst first within a line, and among lines. |
| `TestNoIDComesAliveInTwoLinkedCells` | It pinned a refusal that is gone. A new test demands that callers take no such ID. |
| `TestCellThatWasRestoredIntoAnotherIsNeverUsedAgain` | Its client is now handed the stores' word, since an unheard standby holds up first calls. |
| The outside check's travelling tenants | Left out of the usual waits, and held to the same 10 s by a rule of their own. |
| The thief's entries, and the large fleet's victims | They follow shared entries, and strike only servers that lead. No limit changed. |

## Gates and switches

Shared proposals, reinstatements, larger packed views and all rules of cells are behind version 5. The rest is a leader's or a process's own choice.

No switch that is off by default has been added for speed since 0.3.0. `WithCell` and `WithLogger` say why they are off, and
`tso agent --manage` now does. The other new flags are a command's operands, such as `--force`, or belong to the lab's tools.

## Not tested

- The commits after 27c14369 were only read. Most episodes of the outside check did not run, nor did those of cells.
- A program that links 0.3.0's Go client. Its agents, which hold that client, ran throughout the upgrades.
- Cells under TLS, the notes of a retired cell, and callers of cells with IDs in common.
- Fleets of over 100 servers, and so the views' turns, the scattering of upstreams, and silent zones.
- Rates near the peak, and so rounds that overlap behind a queue, and the gatherers' lanes.
