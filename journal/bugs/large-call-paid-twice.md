# A limited tenant's large call waits until its lost copy is paid for

Date: 2027-01-06. Found by an independent tester.

- **How it shows.** Datagrams from the cluster to an agent are dropped, and TCP works. A tenant with a new limit of 500
  values a second asks for 15,000 every 50 s. A call waits 27 s. With UDP dropped both ways, it does not wait.
- **Cause.** A request [goes both ways](limited-tenant-paid-twice.md) until its tenant has been throttled. The datagram
  is served whole, and its reply is lost. The stream's copy then waits until that debt is paid.
- **Fix.** Where a stream is in use, a call for over 10 values goes only there, and one request a second tests UDP. If
  its server has not answered for 5 s, such a call [first proves the path](limit-paid-for-lost-replies.md).
- **Cost.** A round trip for a limited tenant's large call after an idle spell.
- **Tests.** `TestLargeCallOfALimitedTenantIsInTimeThoughUDPIsBlockedOnlyOnTheWayBack`,
  `TestLargeCallTestsAPathThatHasNotBeenHeardLately`, `TestClientWithOnlyLargeCallsReturnsToDatagrams`.
- **One lost reply** (2027-01-10). A free repeat would let a liar double any limit. But a repeat can be
  [a deferred loan](../decisions/portions.md), which gains a liar one call, once. A client asks for one if a large call that
  it has repeated is refused. Tests: `TestLargeCallWhoseValuesAreLostIsServedAgainInTime`,
  `TestClientThatCallsEveryCallLostBorrowsOnlyOneMore`.
- **What remains** (L49). A caller's own second attempt is the same input as a second large call, which must wait.
