# A removal took any bound that was ahead, and a refused one retired its cell

Date: 2027-01-10. Found by the tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** Unix nanoseconds as `--above` put every new tenant of every cell in the year 2187. And after "nothing was removed", the running
  cell refused all creates.
- **Cause.** The guard against a jump rests on `--force`, which this command needs anyway. And the leader asked for the promise before it checked the command.
- **Fix.** A bound is refused if it is over a day beyond the clock, this cell's bounds and the other's summary. The leader plans the command first, and
  without `--force` also looks whether the cell is empty.
- **Cost.** A true bound that far ahead takes an advance of a spare tenant first, or a new restore. A plain removal makes one more call. A removal that
  fails after the promise, such as at a change of leader, still leaves the cell closed until it is repeated or the cell is added again.
- **Tests.** `TestBoundFarAheadIsRefusedUntilATenantHereHasIt` and `TestRemovalThatIsRefusedRetiresNoCell`.
