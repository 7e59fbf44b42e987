# An independent check of rests, the committee and the restart's rules

Date: 2027-01-10

- **Problem.** [Rests](rests.md), the [committee of files](thousand-servers.md), kept standings and package `restart` had
  been tested only by their authors.
- **Choice.** Someone who wrote none of them read them, and judged records of real processes under faults. No code was changed.
- **Deciding figure.** No wrong answer among about 160,000. One blackout on starved cores cost 11.3 s, and that did not recur.

All ran on three cores, shared with other work at a load average of 100 to 300. Each process had a network namespace of its
own. So the waits are upper bounds. The detector's later change, which forgets a server's one delay, was not in these builds.

## Records

The judge looks for duplicates, steps back, undone advances, false bounds and false words of unknown tenants.

| run | answers with values | found |
|---|---|---|
| 12 servers, overlapping faults and commands, a restore | 58,657 | nothing |
| 16 servers, likewise, mixed with 0.3.0 and then finalized | 98,191 | nothing |
| 8 to 18 servers, 33 faults that each began while servers rested | 5,712 | one long wait |

The first two do not judge waits. The third includes a roll from 0.3.0, back, forward again, and the finalization.
49 fresh seeds of `tso-lab sim --rests --servers 12` passed too.

### Resting servers

Packet counts showed that at least half of the servers rested before each fault. They were paused, killed, cut off from the
store in one or both directions, cut off from callers, or denied UDP. The victims were two primaries, a whole group, most of the
fleet, or a primary and three servers that were awake. An old client and a new one then called every tenant, and the victims
were asked directly as they came back.

- Calls waited 1.4 s at most, blackouts apart.
- In ten cases the victims' tenants were first moved and advanced. A command took 2.5 s at most.
- Six of seven blackouts, of everything or of the store, cost 1.1 to 5.1 s.

**The seventh cost 11.3 s.** It had 18 servers and six members under TLS, beside other clusters on the same cores. The members
took 7 s to hear each other. Starvation is the likely cause, but was not shown. That cluster alone, awake, in turn:

| build | six blackouts, s |
|---|---|
| this one | 1.6 to 2.7 |
| before these changes | 1.5 to 4.5 |
| 0.3.0 | 1.5 to 2.1 |

### The committee

With 13 servers, a stream of creations ran for about 2 s. All members' disks were copied, one more command was given, and
everything was killed as it was confirmed. The members returned on the copies, disguised as snapshots of volumes. The six newest
of the servers' files were withheld, or four in three of the runs.

The command was an advance in three runs, a creation above a value in two, and a deletion in eight, two of them after a lull.
The store held back in all 13. With every file withheld the deletion was lost, so the check can see a loss.

The documented exception never showed. All nine are asked to save, and on these slow cores the fleet will often have stood in.
A first version gave a creation after the copy, whose mark could have masked a loss, so its 12 runs do not count.
No transfer between cells was run.

## Read

- **The committee.** An advance, the entry that puts an offset in use, and every command of cells are not routine. Each ends
  the stream, so all that follows waits for most servers too. A routine command can be lost where it could not before, as
  `docs/recovery.md` and R5 say. That includes a deletion, whose bound then no longer holds.
- **Two leads, neither reproduced.** `noteCommand` judges an entry by its submissions, and not by `decidesMove`. A departure
  that was decided in a routine command's entry would pass for routine, though that seems to need a vacant group. And it dates a
  command by when it is applied. A new leader that applies an old one late could stretch the window of one second.
- **Rests and shared raises.** A rest lengthens only the lease, on which no answer's order relies. A shared raise takes a
  server's view and what it has passed from one renewal.
- **Standings.** A delta voids all that it can change: the group, the owner, offsets, limits and seals.
- **Successors by their places** need every view to have the catalog's order of members. Each change of that order marks its
  delta as not local, so no brief omits it.
- **Package `restart`** gives the old verdicts, term by term, for entering, waiting, electing, copies and room. One case
  differs in form: a heartbeat that says both `CopiedDisk` and `MarkedCopy` now counts only as a copy, which can only add a wait.

## Existing tests that changed

None was removed. Apart from renames and additions:

| test | verdict |
|---|---|
| `test/commands/listing_test.go` | **Looser.** Slowdown events are dropped before a release's output is compared with this build's. |
| `internal/lab/suite/packages.go` | **Looser in form.** `internal/core/client` runs without the race detector. It starts no goroutine, and one test is parallel. |
| `test/outside/PROMISES.md`, 152 | **A weaker promise,** for the committee. Its script is unchanged. |
| `spec/standing.pml` | A weaker rule, as built. The judge is the same. |
| `spec/cells.pml` | Ranks are modelled as built. The bounds on offers and restores are the same, and it has 2% fewer states. |
| `test/recovery/recovery_test.go` | As strict. A client that names its cluster is still refused. One that does not must now be served. |
| `internal/lab/bench/size.go` | As strict. A shared raise counts as routine, like the raises that it replaces. |
| `internal/core/msg/layout_test.go`, `internal/core/wire/datagram_test.go` | As strict, with the new fields. |
| `internal/net/convert/convert_test.go` | As strict. It exempts only the new field `Basic`. |
| `fuzz_commands_test.go`, `fleet_test.go`, `trust_test.go` | As strict. Only their fixtures changed. |
| the releases' `formats.txt` | The same but for the names of packages. |
| `internal/lab/suite/cores.txt` | Two older tests, of upgrades and of released commands, get more cores. Their checks are the same. |
