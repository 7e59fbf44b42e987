# The bound `min` stands still behind a resting primary

Date: 2027-01-10. Found by the test of servers and members. **Open:** it is CO1 in the known issues. Worse bugs took the
time.

- **How it showed.** One link was cut, between the store's leader and a resting server. `min` was 26 s behind after 25
  s.
- **Cause,** by reading. A resting server's renewal and its raise both call `skipToRealTime` in one tick, and the second
  call always returns 0. So only the shared raise moves `Passed`, and that needs the leader to hear the server.
- **A possible fix,** not made. Let `skipToRealTime` return the last value that it could tell.
- **Test,** marked as expected to fail. `TestLowerBoundKeepsUpThoughTheLeaderDoesNotHearARestingPrimary`.
