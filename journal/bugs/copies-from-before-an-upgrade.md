# A copy that was made under 0.2.0 passed for an original

Date: 2027-01-09. Found by an independent reading of the rules for copies.

- **How it showed.** By reading. Copies from just before an upgrade are the likeliest to be put back, and the store
  restarted from them [though no server had its file](copies-without-a-witness.md).
- **Cause.** Release 0.2.0 wrote no `origin`, and a directory without one counted as an original.
- **Fix.** `cp -a`, `rsync -a` and `tar` keep a file's time of last writing, but cannot keep its birth. A log that was
  written before it was born is a copy. The member records that before its first write.
- **Not taken.** To count every directory without `origin` as a copy. A store whose members are all upgraded at once
  would then wait for most of its servers.
- **Cost.** An original counts as a copy at its first start under this release, if the clock was set back to before its
  log's birth. That matters only if a restart needs two such members.
- **What is left.** A copy that does not keep times, as by `cp -r`, looks like a log that 0.2.0 has just compacted.
- **Attacked.** The first version allowed 2 s for coarse file times, and so missed a copy that a script made just after
  the member stopped (EA2). There is no margin now.
- **Test.** `TestCopyOfAnEarlierReleasesDirectoryIsSeenIfItKeepsItsTimes`.
