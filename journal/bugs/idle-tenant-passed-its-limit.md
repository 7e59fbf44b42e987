# An idle tenant could run far ahead of its limit on requests

Date: 2027-01-09. Found by a comparison of the promises with those of 0.2.0.

- **How it showed.** After an idle minute, a tenant got a minute's requests in 5 s, where one second's lead is promised.
  Yet it was still late after a partition of only some of its callers (L46).
- **Cause.** [The server took a tenant's silence for a partition](request-limit-after-an-outage.md). Only the caller
  knows which of the two it was.
- **Fix.** A client marks a request as *held up* if its call has had no answer for a second. Only such a request may
  use those that the tenant left unused. The credit for a silence is gone.
- **Not chosen.** To charge each call once does not help here: 300 clients with one call each are 300 requests.
- **Cost.** A new flag, which forwarders pass on from cluster version 4. A client that lies can use 10 minutes' unused
  requests at once, though never more than the limit on average. Stock callers and clients of 0.2.0 set no flag, and are
  late as they were in 0.2.0. Their backlog is the same input as an idle tenant's burst, so no rule serves one and
  refuses the other.
- **Tests.** `TestIdleTenantRunsOnlyOneSecondAheadOfItsLimitOnRequests`, `TestOnlyACallThatHasHadNoAnswerIsHeldUp`,
  `TestRequestsThatAPartitionHeldUpAreServedThoughOneCallerWasNotCutOff`.
