# Four holes in the return to a replaced cluster

Date: 2027-01-10. Three were found by the test of [that fix](returned-cell-stays-fenced.md), with real processes, and one by reading.

| how it showed | cause | fix |
|---|---|---|
| An old cluster that had itself been restored never asked, and two cells served a tenant (ZC1; 0.4.0 has it). | When it met a cell that it had not asked, it took the later generation for the work of wrong clocks, and passed it. | That rule is deleted at version 6, once the cluster serves. |
| A tenant went an hour back, which a cell that was restored meanwhile had advanced (ZC5). | The cluster heard of that restore before it started over, and so counted it as covered. | It counts none as covered. |
| Any header could make a cluster start over, and so believe a stolen key of another authority about all its tenants. | The later generation was taken from any cell. | A cell that trusts another authority starts over only at its own operator's `tso cell add`. |
| The old cluster's status said that all was well (ZC3). | A greeting that changed nothing got no objection. | It gets one. |

- **Cost.** A restored cell whose clocks were slow needs `tso cell add` toward a cell that it meets late. A returned one takes over the offsets of every cell that was ever restored.
- **Open,** as ZC3: until it is added again, it serves the tenants that have left. It could stop on hearing that it was replaced. But it serves before it can hear, and a false
  header would then stop a whole cell. The guide now has that step before the callers' restart.
- **Tests.** `TestReturnedClusterThatWasRestoredOnceAsksThoughItMeetsANewCell`, `TestReturnedClusterIsToldTheAdvancesOfACellThatWasRestoredMeanwhile`,
  `TestNoCellOfAnotherAuthorityMakesThisOneStartOver` and `TestReplacedClusterIsToldWhyItIsShutOut`. Marked: `TestReturnedClusterServesNoTenantThatHasLeftBeforeItIsAddedAgain`.
