# New calls can wait behind what is left of a burst

Date: 2027-01-10. Found by the test of [portions](../decisions/portions.md) (ZA1). **Open.**

- **How it showed.** After 3 s at ten times a limit of 100, with timeouts of 40 s, later calls waited up to 37 s. They were
  60% of the limit in one of four clients, or over 20 clients, or 90% in one. The tenant was served at its limit throughout.
- **Cause.** A client takes its newest calls first only while its portions exceed its new calls. Otherwise it cannot tell
  them from callers in a loop, of whom all but a few would starve.
- **What is left to try.** Ask for the new calls alone after each pause, without an offer, so that they go before other
  clients' portions. On paper, callers in a loop then wait three times as long, and twenty clients that are each offered one
  value still leave no room. It was not built.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestCallsAfterABurstGoFirstThoughOneClientMakesThemAll` is expected to fail.
- **A further case** (ZG2), which the mend of ZA5 brought, is open too. After a large call's debt, `portion.stopped` holds until the tenant has no call at all, so new calls waited 20 s behind
  a burst. It could hold only while all can be served in 10 s, as `canRescueOldest` does. No test shows it yet.
