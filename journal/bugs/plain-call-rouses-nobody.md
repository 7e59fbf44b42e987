# An HTTP caller at the last standby roused no resting primary

Date: 2027-01-10. Found by the test of servers and members (CO7).

- **How it showed.** With one standby down, a resting primary's silence cost 305 to 547 ms, and a busy one's 41 to 51.
- **Cause.** Only a server that received a request in standby mode told the members that a client waited, and a forwarder sends
  itself none.
- **Fix.** A server tells them whenever its own forwarder turns to a standby. That also covers a server outside the group.
- **Cost.** One comparison for each forwarded request.
- **Test.** `TestPlainCallAtTheLastStandbyRousesARestingPrimary`.
