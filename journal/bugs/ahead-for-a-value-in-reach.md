# `NextAbove` called values out of reach that were not

Date: 2027-01-10. Found by the test of clients and connectors (CN3, CN12), and by the record against every promise.

- **How it showed.** The final `ErrAhead` came after one late answer, for an HTTP caller that had closed its sending
  half, and for a past value while the store could not save.
- **Cause.** The gap as of the request was compared with the time left at the answer. Every end of a wait was worded as
  `ErrAhead`. And a tenant's time, which can stand still and then jump, was taken to run evenly.
- **Fix.** The gap counts from when it was asked for. A wait that is cut short gives the context's error. A value that
  real time will pass by the deadline is waited for, unless the tenant lags the client's clock by over a day.
- **Cost.** A client whose clock is hours fast waits out its deadline for some values that it used to refuse at once. A
  half-closed caller gets 503 after 1 s, and must ask again.
- **What remains.** An advanced tenant has no relation to real time, so its lag in such an outage cannot be seen.
- **Tests.** `TestLateAnswerPutsNoValueOutOfReach`, `TestValueIsNotAheadBecauseItsCallerSeemsToHaveLeft`,
  `TestPastValueIsNeverAheadOfATenantThatLags`.

## An advanced tenant that lags

Date: 2027-01-10. Found by the second test of clients and connectors (YB2).

- **How it showed.** The store had not saved for 25 s. `NextAbove` gave `ErrAhead` at once for an advanced tenant's usual
  time, which the tenant passed 3 s later.
- **Cause.** The client judged a lag by its wall clock, and knows no tenant's offset.
- **Fix.** A primary says with its values how far they lag, and a forwarder passes that on. The call then waits.
- **A regression,** found by the test of this fix (ZA2). At first it said only that they lag, and a call for a value 12 hours
  ahead then waited out its deadline.
- **Not chosen.** To ask twice and see whether time stands still: it does in a group that is ahead too, and a value out of
  reach is promised to fail after one round trip.
- **Cost.** A datagram rounds the lag up, so a call may wait for a value up to twice as far. Servers of 0.4.0 say nothing.
- **Tests.** `TestValueIsNotAheadOfAnAdvancedTenantThatIsSaidToLag`, `TestValuesThatLagSaySoThroughAForwarderToo`.
