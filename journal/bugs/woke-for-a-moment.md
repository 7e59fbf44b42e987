# A primary that woke only for moments kept its groups under a long lease

Date: 2027-01-09. Found by the review of 0.2.0's known issues (J45), which took it for a fault of the test.

- **How it showed.** `TestPrimaryThatKeepsStallingWithinItsLongLeaseIsReplacedInTime` failed under 13 seeds of 300.
  Calls took 5 to 10 s for as long as the stalls went on, and at times longer.
- **Cause.** A woken server usually hears no member, and says so, which cuts its lease. But if it had stalled in the
  middle of a round, that round's grants were waiting for it. So it asked for the whole lease again, each time.
- **Fix.** Rounds that begin just after a stall of over a second ask for a lease of one second.
- **Not chosen.** To count a stall as trouble, which cuts the lease for 10 s: two ordinary stalls would then cost a
  failover.
- **Cost.** None under the default lease.
- **Test.** `TestPrimaryThatKeepsStallingInTheMiddleOfARoundIsReplacedInTime` failed under 30 seeds of 30. Both tests
  now pass under 300.
