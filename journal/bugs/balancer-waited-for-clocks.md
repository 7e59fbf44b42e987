# The balancer stopped after the clocks were set back

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** All wall clocks stepped back an hour. A standby then died, and was not replaced.
- **Cause.** Probations, cool-downs and the timeout of a transfer are timed from the store's time at their start, which
  now lay in the future. So every server seemed to be on probation.
- **Fix.** They go by the distance between the two times, in either direction.
- **Cost.** As the clocks pass the old time again, each such wait is served once more. Some log entries have another
  effect than before, so the kept release was recorded again.
- **Test.** `TestDeadStandbyIsReplacedAfterTheClocksAreSetBack`.
