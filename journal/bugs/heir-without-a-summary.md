# An offset was left to an heir that sent no summary

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the second test of the fixes of cells, on real processes.
- **How it showed.** An advanced tenant moved to a cell of 0.4.0. Its first cell was retired, and the second lost.
  Created in a third, it went an hour back.
- **Cause.** Pages of pasts left out the tenants that had gone to a linked cell. That relied on the heir's summary,
  which a cell below version 6 never sends, and which a cell that is not linked to the heir never hears.
- **Fix.** Pages have every offset again, which reopens [a refused restore](bystander-took-living-offsets.md) (VC9).
  Only the taker knows whether its summary covers an offset, and a page does not tell it the heir.
- **Tests.** `TestOffsetOfARetiredCellsTenantOutlivesAnHeirThatSentNoSummary`.
