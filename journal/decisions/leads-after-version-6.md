# Leads that the fixes under cluster version 6 left

Date: 2027-01-10. [Known issues](../../docs/known-issues.md) has what was reproduced. This has what was only seen, read or not run.

## Wrong answers that are still open

[ZF1 to ZF5](../bugs/more-holes-in-returns-and-restores.md), ZC3, KN5, and the remainders of VA8, CE2, VC2, CL1 and R9. They go first. These were only read, or seen once:

- A cell that is silent during a restore, and raises a tenant later, leaves no receipt. A second restore with `none` then sent that tenant back 51 s.
- ZC6 may also apply after a return. A cluster that asks only after it has released its tenants seems to skip inherited offsets.
- A forced PUT for a tenant that was last seen in a lost, removed cell may give 503 until the agent restarts.
- A note of an advance that cannot be written is dropped with no warning, and `--manage` may leave none under the shipped systemd unit.
- An agent that first hears a lagging member may serve TiKV's bare client for 2 s.

ZG1 and ZG2, in the known issues under J59 and ZA1, have a fix to try and no marked test. The second is a regression.

## Ordinary faults and limits

- **Not fixed, though owed:** tenants in the middle of a move when saves stop (D39; [a design](without-a-save.md) is written down), and new calls behind a burst (ZA1).
- **Not tried:** D35, D37, D41, EA4, O230, O265, O270, KN10, KN28, P54, XK5, M26, P330, B25, CA5, B50, B51, I30, C44 and VA4. AD4, AD5, VC9, CE4 and CE5 were judged only on paper.
- The remainders of RE11, KN23, CO3, KN26 and DB5, and all of YA3, are sentences in other entries, with no marked test of their own. YA3 needs a merge's delta to say "all of a group".
- `member replace` did not finish in 60 s beside a disk of 0.8 s a sync. Operators' reads of the whole catalog, and the bounds, wait behind an entry that cannot be saved.
- `restore --overrule` waits out its timeout, and blames the members, if the witnesses are the only servers. `init --dry-run` hangs beside witnesses. A restore may lift a pause of the balancer unsaid.
- A forced PUT said that 64 other calls were waiting while the cell at `--store` was down. After an agent's restart under a new ID, TiKV's client cannot update its members.
- `repay` gives an older client's backlog half of the limit, where the manual says that a loan is repaid from what goes unused. Two crawling clocks beside two dead members cost 15 s.
- Debts are not passed to a successor. With over 1,024 limited tenants on a server, the word on savings may come late.
- A datagram key that is marked unknown may keep a path from falling back on TCP.
- **Late on full cores, and not repeated on idle ones:** 10.5 to 11.2 s after a blackout during an upgrade; 12.8 s under overlapping faults; a lag of 43 s after a thaw of six members; and
  33 s for a client of a killed agent in `TestChaosWithOtherStores`, on two cores.
- On a build that never landed, `--failed-disk` seed 57 jumped by 108 ms, and `TestRaiseIsAnsweredThoughItsServerHasTurnedToAnotherMember` lagged under seed 9. Neither was traced.
- The seeded runs' judge still forgives 1.5 s of lag after saves resume, so only a scenario guards J58.

## The peak and overloads

[The peak's table](peak-without-moves.md) says what stands in the way there.

- **The two cases that broke the 10 s** [still do, by less](limits-on-many-machines.md). That page says what to try next.
- **Not done:** a repeat that costs less than its original; deleting the detector's excuses; P32, P160, K22 and KN15; a case of either collapse on real processes in CI.
  The first two were built, and lost. The product grew by about 2,200 lines.
- **Not rerun:** KN11, KN18, KN21, and a pause of the store among 350 servers. A restore of ten million tenants had one clean run and one election.
- NC1 still shows on real links of 4 Mbit/s. Repeats by detours and heartbeats are [the suspects](../bugs/large-command-blocks-thin-links.md).
- Where hosts overload several servers each second, the simulator's balancer still makes 15 moves a second. A new leader forgets all shares.
- A client of 0.4.0 whose noise is all on its own side can still name a zone.
- A client with small datagrams and 20,000 tenants waited 13 s once at 7f0a0d2c, after two of three servers died 125 ms from the store. That was not traced.
- With a server stopped for 20 ms in every 40, the longest wait of 2,400 HTTPS callers was 633 ms, and 70 ms at 0.4.0. That is one run of each.
- A server with a slow path is dismissed outside the budget. Try an overload that delays only some servers' round trips.
- `TestLargeCommandOnThinLinksCostsNoElection` fails under one seed of 300, and `TestJitterAloneMovesNoTenant` under those that tell clients their zones.

## Restores and commands

- `tenant list` of 0.4.0 is empty at a store that is not served.
- A dry run passes when a noted cell is down. `restore /dev/stdin` has no good place for its receipt. `TSO_DRY` is ignored.
- The remedies of K73, KN34 and I4 were judged only on paper. The notice of a resumed machine has not met a real hypervisor.

## Cells

- `init --tenants` after `cell add` asks no cell. The hand-over at the end of `transfer --all` can fail under load, with a warning.
- Read only: a late header that lists a cell as removed could end its reservations after a new link. A restored cell does not take over
  offsets at or below its `LeastOffset`, and `Unrecorded` may not cover them.
- A removal does not say that its bound has put every tenant ahead, and neither the status nor `cell list` shows that a cell is retired. One that fails after the
  promise leaves the cell closed. `CheckLeadsCovered` may refuse a true `--above`.
- Each test of these fixes found more, and the code grew by over a quarter. The guesses about a lost cell's past want one simpler rule.
- The agent's rules have no model in spec/.

## Checks

- [The outside check](outside-check.md) last ran whole at 23bbd44c, before the fixes of limits, sick servers and lost zones. `follow-clients` broke once there, untraced.
  In starved runs, Go clients that followed a restore to new addresses waited 11 to 34 s.
- These have had only a short independent test: the fixes of rousing, of the objection to a new leader's log, and the last fixes of cells.
- `TestEmptyingACellWaitsForTenantsThatHaveLeft` and `TestOperatorWhoReachesOneMemberIsToldHowToGetABackup` each failed once on overloaded cores, untraced.
- `TestRemovedCellThatRunsOnIsNeitherGivenUpNorAnsweredFor` failed once in ten runs on two overloaded cores: a tenant was served just after its
  members were paused. Perhaps one had not stopped yet. That was not traced.
