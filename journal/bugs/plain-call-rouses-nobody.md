# An HTTP caller at the last standby rouses no resting primary

Date: 2027-01-10. Found by the test of servers and members. **Open:** it is CO7 in the known issues. Worse bugs took the
time.

- **How it showed.** With one standby down, a resting primary's silence cost 305 to 547 ms, and a busy one's 41 to 51.
- **Cause,** by reading. `tryAnswer` calls `noteAwaited` only for a request in standby mode, and a forwarder sends
  itself none.
- **A possible fix,** not made. Call it also when a standby forwards.
- **Test,** marked as expected to fail. `TestPlainCallAtTheLastStandbyRousesARestingPrimary`.
