# The first servers to answer decided the time of a restart

Date: 2027-01-06. Found by `TestServersThatOldDisksDoNotListOutvoteThoseThatShareASlowClock`, which failed under four
seeds of 400.

- **How it showed.** Two members of three restarted the store under `--trust-clocks`. One had an old disk and a slow
  clock, which two of the six servers shared. The disks listed only three servers, among them those two. All six were up
  and in reach, and yet the restart went by the slow clock. Timestamps went back.
- **Cause.** When the members' clocks disagree, a majority of the servers decides. A server that the catalog does not
  list counted only while the member had a reading of its clock. But the leader of a restart drops all its readings, and
  asks anew. If the two slow servers answered first, they were a majority of the three that still counted.
- **Fix.** An unlisted server counts from its renewals, whether or not its clock has been read. See `tallyServerClocks`
  in `core/store/time.go`.
- **Cost.** An unlisted server that the members hear, and that cannot hear them, now counts as a missing vote. The
  decision may then need one more server, or the restart waits out the difference between the clocks.
- **Test.** `TestServersThatOldDisksDoNotListCountBeforeTheirClocksAreRead`. Its true clocks answer late.
