# An idle server's own renewal undid its rousing

Date: 2027-01-10. Found by `TestFailedIdleServerIsReplacedSoonAfterTheFirstCallThatNeedsIt`, once other changes had sent seed 3 another way.

- **How it showed.** The first caller of a dead sentinel waited 240 ms, where 100 are allowed. That took 2 seeds of 60, and at 159d6021 seeds 61 and 65.
- **Cause.** A member's inbox has a place for each server, in the order of their first renewals since it was emptied. The standby's
  place, which said that a client waits, came before that of the dead server's last renewal. That renewal then restored the long lease.
- **Fix.** A member rouses the awaited servers after it has taken in the whole inbox. Seeds 1 to 70 pass.
- **Model.** `spec/rests.pml` is unchanged. The rule is the same, and the model has no inbox.
