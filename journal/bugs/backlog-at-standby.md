# A burst of large calls waited behind a hidden primary

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** Seed 77310038000983. A client that could not reach its primary, with round trips of 40 ms, took
  17 s over 100 calls of 65,536 values each.
- **Cause.** A late tenant asked a standby only for its oldest 65,536 values, because each copy that is answered uses up
  values. It asked for the next only after the answer or a timeout. The primary was well, so no failover ended that.
- **Fix.** A standby that has just served the client gets up to eight requests of a tenant in one datagram. The same
  burst takes 1.3 s, and one of 300 calls takes 3 s.
- **Cost.** If the primary answers too, up to eight times as many values are thrown away.
- **Test.** `TestBurstOfLargeCallsIsServedRoundAHiddenPrimary`, in the simulator.
- **Attacked.** An independent check took the fix out, and the test failed.
