# A limited tenant paid for its cancelled calls

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** While a tenant paid off a debt of 3 s, one caller waited, and another cancelled and repeated a call
  for 1,000 values every 100 ms. The first waited 14 s, though the tenant took half of its limit.
- **Cause.** A request asked for all the values from the oldest waiting call to the newest, those of cancelled calls in
  between included. The primary charged them, which made a new debt.
- **Fix.** A request asks only for the values of the calls that wait as it is built. The reply's values go in order to
  those of them that still wait. No call can join them, so the values are enough (`core/client/calls.go`).
- **Cost.** Building a request takes a pass over its calls, where it took a search.
- **Tests.** `TestThrottledTenantDoesNotAskForTheValuesOfCancelledCalls`,
  `TestTenantDoesNotAskForTheValuesOfCallsThatWereCancelledDuringACut`,
  `TestCallsThatAreLeftShareTheValuesOfTheirRequest`.
- **What was tried before.** The first fix numbered a throttled tenant's calls afresh, without the gaps. That dropped
  values that were on their way (`TestThrottledTenantTakesValuesThatWereOnTheirWayThoughCallsWereCancelled`). It also
  missed calls that were cancelled during a partition: with little credit left, a cut of 6 s cost 18 s.
