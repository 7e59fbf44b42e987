# A dead cell held up every ID between two that were in common

Date: 2027-01-10. Found by the test of cells. It was a part of CE1 in the known issues.

- **How it showed.** Two cells had the IDs 2 and 6 in common. While one was down, the first call for the other's tenant 4 waited without end.
- **Cause.** A cell kept its doubts as one span.
- **Fix.** A comparison also keeps up to 16 runs, and joins the closest beyond that. Headers and the word to callers carry them. The span stays, for older builds and
  for the rules of restores, and no runs means the whole span.
- **Not chosen.** A list of IDs has no bound, and two cells that were made alike have millions in common, in one run. Equal buckets would doubt a 64th of all tenants for one stray ID.
- **Cost.** Up to 300 bytes for each cell in a header, while IDs are in common. It needs version 6 in both cells.
- **Still open.** The other cases of CE1, in which nothing shows that the silent cell lacks the ID.
- **Tests.** `TestDeadCellHoldsUpNoTenantBetweenTwoIDsInCommon`, `TestOnlyTheIDsInCommonAreInDoubt` and `TestArrivalBetweenTwoIDsInCommonTakesItsDoubtAlong`.
