# Leads that the fixes under cluster version 6 left

Date: 2027-01-10. [Known issues](../../docs/known-issues.md) has what was reproduced. This has what was only seen, read or not run.

## Wrong answers that are still open

KN5, and the remainders of VA8, CE2, VC2, CL1 and R9. They go first.

## The peak and overloads

[The peak's table](peak-without-moves.md) says what stands in the way there.

- **Not run on many machines:** `experiments/fleet` with 1,000 servers, and the case of "One failover leads to the next". Run the first at version 6, and let servers keep
  their data over the blackout. With 104 servers on three cores, a blackout cost 72 and 18 s, and 37 before [the budget](fleets-budget.md); that needs more cores.
- **Not done:** a repeat that costs less than its original; deleting the detector's excuses; P32, P160, K22 and KN15; a case of either collapse on real processes in CI.
  The first two were built, and lost. The product grew by about 2,200 lines.
- **Not rerun:** LI1 and LI2's own scripts, KN11, KN18, KN21, and a pause of the store among 350 servers. A restore of ten million tenants had one clean run and one election.
- NC1 still shows on real links of 4 Mbit/s. Repeats by detours and heartbeats are [the suspects](../bugs/large-command-blocks-thin-links.md).
- Where hosts overload several servers each second, the simulator's balancer still makes 15 moves a second. A new leader forgets all shares.
- A client of 0.4.0 whose noise is all on its own side can still name a zone. With exactly two descriptors free, `Dial` fails.
- A client with small datagrams and 20,000 tenants waited 13 s once at 7f0a0d2c, after two of three servers died 125 ms from the store. That was not traced.
- With a server stopped for 20 ms in every 40, the longest wait of 2,400 HTTPS callers was 633 ms, and 70 ms at 0.4.0. That is one run of each.
- A server with a slow path is dismissed outside the budget. Try an overload that delays only some servers' round trips.
- `TestLargeCommandOnThinLinksCostsNoElection` fails under one seed of 300, and `TestJitterAloneMovesNoTenant` under those that tell clients their zones.

## Restores and commands

- A witness that stops before a new store forms is not waited for. `tenant list` of 0.4.0 is empty at a store that is not served.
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

- The outside check has not run on these changes.
- These have had only a short independent test: the fixes of rousing, of the objection to a new leader's log, and the last fixes of cells.
- `TestRemovalJustAfterARevocationLeavesTheStoreAMajority` has never been seen to fail. Only a script of real commands has shown VZ3.
- `TestEmptyingACellWaitsForTenantsThatHaveLeft` and `TestOperatorWhoReachesOneMemberIsToldHowToGetABackup` each failed once on overloaded cores, untraced.
- `TestRemovedCellThatRunsOnIsNeitherGivenUpNorAnsweredFor` failed once in ten runs on two overloaded cores: a tenant was served just after its
  members were paused. Perhaps one had not stopped yet. That was not traced.
