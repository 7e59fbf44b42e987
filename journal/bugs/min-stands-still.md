# The bound `min` stood still behind a resting primary

Date: 2027-01-10. Found by the test of servers and members (CO1).

- **How it showed.** One link was cut, between the store's leader and a resting server. `min` was 26 s behind after 25
  s. With no fault and round trips of 100 ms, it fell 14 s behind.
- **Cause.** A resting server's renewal and its raise both call `skipToRealTime` in one tick, and the second call always
  returned 0. So only the shared raise moved `Passed`, and that needs the leader to hear the server.
- **Fix.** Each group remembers the last skip that an exclusive round has followed, and that is told again until there
  is a later one. It is kept by group, since a group that is gained meanwhile has passed only its floor.
  `spec/bounds.pml` already lets `may_tell` be told any number of times.
- **Cost.** Eight bytes for each group at its primary.
- **Test.** `TestLowerBoundKeepsUpThoughTheLeaderDoesNotHearARestingPrimary` and
  `TestLowerBoundKeepsUpInAnIdleFleetOnLongPaths`.
