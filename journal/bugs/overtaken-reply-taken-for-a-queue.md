# One reply that the network had held back was taken for a queue

Date: 2027-01-08. Found by a sweep of the simulator: seed 452793063679582, at 35246fcb.

- **How it showed.** A client could not reach its primary, and a standby served it within a millisecond. Then one call
  went unanswered for 3.4 s. The judge counts that round of calls from the last fault, so it was late.
- **Cause.** A reply of that standby arrived seconds late, and made the client [patient](../decisions/patience.md) for
  2 s. At the end of that wait, the tenant asked the other standby, which was dead.
- **Fix.** A reply that comes after its request has expired shows no queue if its server has answered a later one, since a
  queue keeps its order. See `Receive` in `core/client/datagram.go`.
- **Test.** `TestVeryLateReplyThatALaterOneHasOvertakenShowsNoQueue`.
- **Not merged.** A timeout passes the standbys' turn on, even if patience has kept the tenant from asking any.
  `experiments/failover/standby-turn.patch` keeps the turn, and by itself also mends this seed. But
  `TestRelaysStreamThatBringsNothingGetsATrickle` then fails under 4 seeds of 12, against none, and we did not find why.
  A narrower form, for a standby that answers, made `TestFailoversSecondsApartEachCostWhatOneDoes` miss its limit.
