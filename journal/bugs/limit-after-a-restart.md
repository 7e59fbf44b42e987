# A tenant can pass its limit after its primary restarts

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A tenant had been using all of its limit. After its primary restarted, it took 90 times as much for
  5 s. The guide said that it keeps only unused values.
- **Cause.** A server that has no record of a tenant gives it the whole credit, of 10 minutes' values.
- **Seen again** by a check of a record against every promise (RE16): 30 times the limit, for 20 s after a handover. Any
  change of primary did it, since a standby's record only ever saved.
- **Fix** (2027-01-10). A primary tells its standbys once a second what its limited tenants have saved, and tells a
  successor at once (`core/server/savings.go`). A new primary with no recent word withholds the savings for up to a
  second, or a waiting backlog would take them before the word came.
- **Not chosen.** No savings at a new primary: they are promised, and an outage's calls need them. The time of the limit
  in the catalog: that helps for 10 minutes only. An entry for each refused tenant: load on the store that a tenant controls.
- **Cost.** A message a second to each standby of a limited tenant. After a blackout, a backlog of more than a second's
  worth waits up to a second longer. The message only lowers savings, so it has no model.
- **Tests.** `TestLimitHoldsWhenItsTenantGetsAnotherPrimary`, `TestSavingsFollowATenantToItsNextPrimary`.
- **Two more ways,** found by the test of that fix. A round that took over a second cleared every record (ZA3). It now spares
  tenants that were at their limits. And a promoted standby told nobody of a tenant until it had served it (ZA4). Test:
  `TestLimitHoldsThoughTheStorePausesOrAnIdleTenantReturnsToItsRestartedPrimary`.
- **What remains.** After a blackout no process knows what the tenant has used: that is counted in memory, and a request
  must not wait for a disk. Without the credit, the calls that have waited out the outage become a debt, and the next
  miss the 10 s. Requests have [such a credit](request-limit-after-an-outage.md) only for
  10 s. Order is kept.
- **Test.** `TestLimitHoldsAtAServerThatHasNoRecordOfTheTenant` is expected to fail.
