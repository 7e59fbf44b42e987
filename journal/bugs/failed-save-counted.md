# A save that failed counted toward an advance

Date: 2027-01-09. Found by an independent test of the fixes to restores and copies (YR3).

- **How it showed.** One server could not write its file, and another stalled. An advance was confirmed at once, and
  power failed. The members returned on snapshots, with those two servers, and the tenant went back an hour.
- **Cause.** A server reported the mark that it had tried to save, so that nobody would wait for it.
- **Fix.** It reports only a mark that is in its file, as `spec/saved.pml` has it.
- **Cost.** An advance takes 0.5 s longer if half of the servers cannot write.
- **Test.** `TestFailedSavesDoNotEndAnAdvancesWait`.
