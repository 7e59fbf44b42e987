# A limited tenant paid for values that arrived just after its caller had left

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Under `--values 1000`, a caller asked a member or an agent for 6,000 values at a time, in attempts
  of 1 s. The servers were 110 ms away. Each call should wait 6 s, and some waited 18 or 36 s. At a server none did.
- **Cause.** The Go client, which members and agents use too, asks for a throttled tenant again after each pause of
  200 ms. The request that ends a debt is charged. If the caller left during its round trip, the values were dropped,
  and the next attempt met a whole new debt. The chance of that is the round trip's share of an attempt, at every debt.
- **Fix.** After a pause, a call is not asked for again if its caller would leave before the reply
  (`core/client/throttle.go`). A Go call then waits out its deadline, and a member or agent refuses at once. Those two
  are not told their callers' timeouts. They go by the shortest wait of any caller that has left while the tenant was
  throttled, until it has not been throttled for 5 s. The first attempt can still lose its values, but only to a debt
  that was shorter than the attempt.
- **Cost.** Once one caller has given up, a throttled tenant's patient callers at that member or agent are refused as
  early, much as at a server. A Go call with a deadline reads the clock once more. A Go caller that cancels without a
  deadline gains nothing, and nor does one whose attempts are hardly longer than a pause and a round trip.
- **Tests.** `TestLimitedTenantDoesNotPayForValuesThatArriveAfterItsCallerHasLeft`,
  `TestThrottledCallThatHasTimeLeftAsksAgain`.
- **Calls without a deadline** (L47, mended on 2027-01-09). The client now learns such callers' patience too. It may not
  end their calls, so it only puts off asking while they are near that age. A call that stays can lose 2 s. Test:
  `TestLimitedTenantDoesNotPayForValuesThatArriveAfterACallWithNoDeadlineIsCancelled`. Nothing foretells a cancellation
  at random, which is [like a lost reply](large-call-paid-twice.md).
