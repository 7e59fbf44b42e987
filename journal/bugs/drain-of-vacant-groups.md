# A drain just after a restart of the store did nothing

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** After a blackout, `tso server drain` of a server that had yet to start succeeded. The server then took
  all its groups back, and kept them while they were pinned or the balancer was paused.
- **Cause.** For up to 2 s its groups had no primary, so the drain had nothing to hand over. But a server that registers
  takes back the groups that it led last.
- **Fix.** The drain is not done until other servers have taken those groups.
- **Cost.** It waits that long, or until it times out if no other server is up.
- **Test.** `TestDrainIsNotDoneWhileTheServersGroupsAreVacant`.
