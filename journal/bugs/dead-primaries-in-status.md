# `tso status` named primaries while every server was dead

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With every server dead, the groups still had their primaries in `tso status`.
- **Cause.** No server is revoked until another could take over, and the status copied the catalog.
- **Fix.** While the leader hears no server that is ready, it names no primary that has been gone for the longest lease,
  3 s. A server is not gone while the log raises its ceilings.
- **Cost.** None.
- **Test.** `TestStatusNamesNoPrimaryOnceEveryServerIsDead`.
- **Attacked.** An independent check broke the first fix, which asked only whether the leader heard any server, in both
  directions. A leader that was cut off from the servers named no primaries, though all were serving through the other
  members. And one server that reached only the leader kept the dead ones named. Both are mended:
  `TestStatusNamesThePrimariesThoughTheLeaderHearsNoServer`,
  `TestStatusNamesNoDeadPrimaryThoughTheLeaderHearsAServerThatCannotServe`.
