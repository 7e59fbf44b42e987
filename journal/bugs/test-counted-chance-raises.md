# A test of throttled tenants counted raises that came by chance

Date: 2027-01-10. Found by CI, once other changes had sent the scenario's second seed another way.

- **How it showed.** `TestThrottledTenantsAddNoEntryToTheLog` counted 65 entries against a usual 60. It failed under 6 seeds of 800 at 7f0a0d2c, and about twice as many later.
- **Cause.** A scenario keeps one primary just below its ceilings, so a large call in the background makes it ask for an early raise.
- **Fix.** The test takes that bias away before it counts. Its flood and its limit are unchanged, and it passes under 400 seeds of 400.
- **Cost.** It no longer sees entries that throttling might cause only on a server that is near its ceilings.
