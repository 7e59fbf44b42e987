# A tenant can pass its limit after its primary restarts

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A tenant had been using all of its limit. After its primary restarted, it took 90 times as much for
  5 s. The guide said that it keeps only unused values.
- **Cause.** A server that has no record of a tenant gives it the whole credit, of 10 minutes' values.
- **Why it stays.** After a blackout no process knows what the tenant has used: that is counted in memory, and a request
  must not wait for a disk. Without the credit, the calls that have waited out the outage become a debt, and the next
  miss the 10 s. Requests have [such a credit](request-limit-after-an-outage.md) only for
  10 s. Order is kept.
- **Test.** `TestLimitHoldsAtAServerThatHasNoRecordOfTheTenant` is expected to fail.
