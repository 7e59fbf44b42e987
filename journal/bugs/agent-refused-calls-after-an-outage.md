# An agent refused calls as a long outage ended

Date: 2027-01-09. Found by an independent test of the agent (AA1).

- **How it showed.** After all members were paused for 11 s, hundreds of waiting calls failed as `unavailable`. The rest
  were served within that second.
- **Cause.** The length of a stall counted from the start of the tenant's wait. So one `CeilingReached`, between the
  lease's return and the next saved ceiling, looked like a long stall.
- **Fix.** A stall counts from the first reply that tells of it, and anew after the primary has had no lease.
- **Cost.** A client keeps 8 more bytes for each tenant.
- **Test.** `TestStallCountsOnlyFromTheEndOfAnOutage`.
