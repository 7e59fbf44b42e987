# A restore took effect because its cancellation was lost

Date: 2027-01-09. Found by an independent test of the fixes to restores and copies (YR2).

- **How it showed.** The operator's link to the new store was down when the old cluster regained power. The command
  reported a refusal, yet the restore took effect, and halted the old cluster.
- **Cause.** The member did the wait, and went on unless a cancellation arrived.
- **Fix.** The command's first call has a deadline before the end of the wait, which the member keeps by itself. The
  command calls again after the wait, with `waited_ms`, as it did already after a change of leader. No format changes.
- **Cost.** The file is sent twice, and a restore takes up to about 0.5 s longer. The operator's monotonic clock now
  times every wait. A command of 0.2.0, or a caller of the bare gRPC call, behaves as before.
- **Test.** `TestARestoreTakesNoEffectWhileItsCommandIsOutOfReach`.
