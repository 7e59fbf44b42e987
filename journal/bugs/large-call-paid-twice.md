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
- **What remains** (L49). Nothing foretells one lost reply. A later call may not have those values, since it began after
  they were taken. A free repeat would rest on the client's word, and so let a liar double any limit.
