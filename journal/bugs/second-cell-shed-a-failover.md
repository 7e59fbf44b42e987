# With a second cell, an agent failed calls in an ordinary failover

Date: 2027-01-10. Found by the second test of clients.

- **How it showed.** At 4,000 calls a second, over 2,000 failed as `unavailable` in a failover under a lease of 1 s. An
  agent of one cell failed none.
- **Cause.** The router took a cell for down after 250 ms.
- **Fix.** It waits 2 s for a tenant whose cell it knows, as one cell's core does.
- **Cost.** A dead cell's calls can fill a connection for 2 s, and not for 0.25 s.
- **Tests.** `TestCrowdOfCallsIsKeptThroughAFailoverBesideAnotherCell`.
