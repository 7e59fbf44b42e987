# What only the leader suspected counted as a failure

Date: 2027-01-10. Found by the third check of clients' records (YA1 and YA2).

- **How it showed.** One link was cut, between the leader and a server, which kept its lease and served. A create of 100,000 tenants then took
  14 s where it takes 1, and held every other command up. No release had that. The status, as in 0.4.0, said that the server's groups had no
  primary, so that `TsoGroupWithoutPrimary` would page.
- **Cause.** Both went by the leader's own suspicion. A list gave way for 2 s after each part to a failover that no majority wanted.
- **Fix.** `SuspectsAlone` says that a majority of the others trust the server. A list does not wait for such a one, and the status calls it alive
  and names the cut link.
- **What the test of the fix found** (ZD3). While no server is ready the others suspect none, so a dead server stayed "alive". The status now also
  demands a raise of its ceilings in the last 3 s. A cut-off server that leads no group is therefore still listed as down.
- **Cost.** A dead server is listed as alive while only the leader has noticed, which is under a second. One part of a list may go ahead of its failover.
- **Tests.** `TestLongListWaitsForNoFailoverThatOnlyTheLeaderWants` and `TestStatusCallsNoServerDownThatOnlyTheLeaderDoesNotHear`.
