# A limited tenant's large call waits until its lost copy is paid for

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it shows.** Datagrams from the cluster to an agent are dropped, and TCP works. A tenant with a new limit of 500
  values a second asks for 15,000 every 50 s. A call waits 27 s. With UDP dropped both ways, it does not wait.
- **Cause.** A request [goes both ways](limited-tenant-paid-twice.md) until its tenant has been throttled. The datagram
  is served whole, and its reply is lost. The stream's copy then waits until that debt is paid.
- **Left to try.** Send a request for many values only on a stream that is known to work, and leave it to small ones to
  notice when UDP returns. Or let the primary charge once for each request's ID.
- **Test.** `TestLargeCallOfALimitedTenantIsInTimeThoughUDPIsBlockedOnlyOnTheWayBack`, in `internal/core/client`, is
  expected to fail.
