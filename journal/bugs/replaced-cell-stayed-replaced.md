# Callers noticed a cell's replacement only while looking for a tenant

Date: 2027-01-10. Found by the second test of clients.

- **How it showed.** After a restore into the spare cell, a caller of bounds alone got none. After a second restore,
  back into the first region, known tenants were not served.
  And a caller that had been idle went on using the old cluster if that returned, though it had heard the successor.
- **Cause.** Only the end of a probe worked out which cells were replaced, and a search left such a cell out for good.
- **Fix.** The sweep and the bounds work it out too, and every search begins again when it changes.
- **Cost.** A comparison of the cells in each sweep.
- **Tests.** `TestClientReturnsToACellThatWasReplacedOnceItHasTheSuccessor`,
  `TestIdleClientThatHasHeardTheSuccessorDoesNotUseTheOldCluster`.
