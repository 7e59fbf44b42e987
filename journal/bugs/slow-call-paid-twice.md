# A limited tenant pays twice for a slow call

Date: 2027-01-09. Found by an independent test of [the refunds](limit-paid-for-dropped-values.md) (EB1, EB2). The build
before them has it too. **Open.**

- **How it showed.** A tenant with `--values 500` had saved 11,000 values, and asked for 10,000. The call was served, and
  its other client was then refused for 13 to 17 s. It took a stall of the store for 0.8 s, or only that this was the
  caller's first call, on links of 25 ms.
- **Cause.** The client repeats a slow request under a new ID. The savings have paid for the first, so the second is
  served and charged too. Both replies leave, so nothing is refunded. For the first call, this cause is only inferred.
- **Through a forwarder** the repeats are added up, and repeated again. A backlog of 19,400 values
  [cost 600,000](../decisions/outside-check.md#the-traces).
- **What is left to try.** Let a repeat name the request that it repeats, which changes the protocol. Or repeat no
  large request that is known to be parked, which delays a call whose reply is lost. Neither has been tried.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestLimitedTenantPaysOnceForACallThatIsRepeatedWhileItIsParked` is expected to fail.
