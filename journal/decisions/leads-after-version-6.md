# Leads that the fixes under cluster version 6 left

Date: 2027-01-10. [Known issues](../../docs/known-issues.md) has what was reproduced. This has what was only seen, read or not run.

## Wrong answers that are still open

KN5, and the remainders of CE2, VC2, CL1 and R9. [The decision on silent cells](silent-cell-is-lost.md) closed the others that were listed here.

## Overload

- A dismissed server gets few groups back for 30 s. LI1's tail is 14 s, LI2's median stays near 20 ms, and clients of 0.4.0 take 16 s to recover.
- No test in CI has the whole loop of either collapse. P285 and P350 have no test.
- With a server stopped for 20 ms in every 40, the longest wait of 2,400 HTTPS callers was 633 ms, and 70 ms at 0.4.0. That is one run of each.
- Three runs of the peak in turn on 32 cores, 124ed0dca against 159d6021: the longest wait was 34 to 45 ms against 31 to 53 when calm, and
  94 to 130 against 83 to 556 when a zone is lost.

## Restores and commands

- A witness that stops before a new store forms is not waited for. `tenant list` of 0.4.0 is empty at a store that is not served.
- A dry run passes when a noted cell is down. `restore /dev/stdin` has no good place for its receipt. `TSO_DRY` is ignored.
- The remedies of K73, KN34 and I4 were judged only on paper. The notice of a resumed machine has not met a real hypervisor.

## Cells

- `init --tenants` after `cell add` asks no cell. The hand-over at the end of `transfer --all` can fail under load, with a warning.
- Read only: a late header that lists a cell as removed could end its reservations after a new link. A restored cell does not take over
  offsets at or below its `LeastOffset`, and `Unrecorded` may not cover them.
- Each test of these fixes found more, and the code grew by over a quarter. The guesses about a lost cell's past want one simpler rule.
- The agent's rules have no model in spec/.

## Checks

- The outside check has not run on these changes.
- These have had only a short independent test: the fixes of rousing, of the objection to a new leader's log, and the last fixes of cells.
- `TestRemovalJustAfterARevocationLeavesTheStoreAMajority` has never been seen to fail. Only a script of real commands has shown VZ3.
- `TestEmptyingACellWaitsForTenantsThatHaveLeft` and `TestOperatorWhoReachesOneMemberIsToldHowToGetABackup` each failed once on overloaded cores, untraced.
- `TestRemovedCellThatRunsOnIsNeitherGivenUpNorAnsweredFor` failed once in ten runs on two overloaded cores: a tenant was served just after its
  members were paused. Perhaps one had not stopped yet. That was not traced.
