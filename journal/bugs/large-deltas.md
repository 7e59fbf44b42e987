# Large deltas caused one failover after another on a lossy path

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With 2,000 groups and 40,000 tenants, round trips of 150 ms and 2% loss, 8 of 25 blackouts took
  over 10 s, and up to 17.7 s. The simulator has no congestion control, so only real TCP showed it.
- **Cause.** A view is 309 KB, and a failover's delta up to 212 KB. TCP needs seconds for each. The store meanwhile sent
  copies, and deposed the new primary, which made another such delta.
- **Fix.** Links compress messages of 4 KB to 4 MB. A flag in the frame says so. Ten blackouts then took 5.7 to
  8.4 s, against 5.9 to 14.2 s.
- **What failed.** A deadline for progress only, with repeats dropped. Stale copies queued, and the worst wait was 39 s.
- **Cost.** The frame's format changes, and a large message costs CPU for each peer. Random tenant IDs compress less.
  The store still allows a fixed time for each byte, and does not measure the path.
- **Test.** `TestALinkSendsALargeRegularMessageInFewBytes`. `TestLateABlackoutOverLossyLinksAtFullSize` repeats the
  case, and runs only with `-lossy`.
- **Attacked.** By reading only. An independent check found no way round the limits on memory: a message expands to 4 MB
  at most, only on a process's link, and is then charged like any other. Its sender does now need far less bandwidth to
  keep the receiver busy.
