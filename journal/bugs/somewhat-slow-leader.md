# A leader with a somewhat slow disk kept the lead

Date: 2027-01-09. Found by an independent test of the store (ST11).

- **How it showed.** Syncs of 255 ms at the leader took a move from 150 ms to 550 ms, for good. The runbook's entry for
  that very alert says that one slow disk delays nothing.
- **Cause.** A leader applies only what it has saved. Its disk was judged by a single save, so the limit had to be as
  high as 300 ms.
- **Fix.** A member is also unhealthy once each save has taken 50 ms for 5 s, if a majority's are four times as quick.
- **Cost.** One election. A disk below 50 ms still delays each step by its sync.
- **Test.** `TestOneSlowDiskDelaysNoCommandForLongThoughItIsTheLeaders`.
