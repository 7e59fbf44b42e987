# A limited tenant's large call had no time to prove its path

Date: 2027-01-09. Found by an independent test of the client. No release had it.

- **How it showed.** A tenant far below its limit reserved 100 values once in 6 s. Round trips took 200 ms, and the
  deadline was 350 ms. No call was served.
- **Cause.** [A large call proves its path](large-call-paid-twice.md) after an idle spell, which takes a round trip.
- **Fix.** It does so only if its deadline leaves time for two, and no caller of the tenant has given up sooner.
- **Cost.** Calls in such a hurry can pay for a lost reply (L49), as in 0.2.0. A caller that states no deadline loses
  one call before the client knows how long it waits.
- **Test.** `TestLargeCallProvesNoPathIfItsCallerCannotWaitTwoRoundTrips`.
