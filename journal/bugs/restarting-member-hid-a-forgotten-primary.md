# A member that kept restarting hid a primary that could confirm nothing

Date: 2027-01-06. Found by a sweep of the simulator: seeds 32373979279698, at d99998a0, and 893056134300644, at 3539c887.

- **How it showed.** A primary could not send to one member, and another member restarted about once a second. The
  primary held a lease whenever that member ran, but served nobody and confirmed no seal. It was never replaced.
- **Cause.** A member that has restarted does not count toward an exclusive round until a majority has accepted one
  without it. This primary reached no such majority. A server in that state registers anew after 1 s, but each restart
  began that second anew. The store saw a server that was ready half of the time, and never bad for long enough.
- **Fix.** If rounds were granted during the member's previous start too, and none became exclusive, the server waits only
  125 ms and two round trips. See `reincarnateIfForgotten` in `core/server/clones.go`. To register anew is always safe.
- **Cost.** After two such restarts of one member, a briefer loss of another member's grants causes a failover.
- **Test.** `TestPrimaryThatNeedsAMemberWhichKeepsRestartingIsReplaced`.
