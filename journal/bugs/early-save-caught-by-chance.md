# CI caught an early report of a save only by chance

Date: 2027-01-09. Found by CI, which failed for it.

- **How it showed.** The planted bug "a member's shell reports a save before it makes it" was not caught.
- **Cause.** Its test hangs disks under real processes. The bug acknowledges only one save, which need not be that of
  the test's command. Four clusters had made a miss rare, and not impossible.
- **Fix.** The bug is now caught by a test that reads the log on the goroutine that reports the save. The old test stays
  as it was.
- **Elsewhere.** The 34 planted bugs that real processes or sockets must catch were each tried eight times, on a busy
  machine. All were caught every time, this one too, so that rules out only frequent misses.
- **Cost.** None.
- **Test.** `TestCoreHearsOfASaveOnlyOnceItIsInTheLog`.
