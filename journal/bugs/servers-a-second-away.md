# Servers that were a second from the store forwarded nothing, and fell behind real time

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** With round trips of 1 to 1.2 s from every server to the store, a client that reached only a standby
  waited for the whole cut, up to 41 s. At 1.2 s, timestamps also fell behind real time without bound.
- **Cause.** A standby gave a forwarded request up after 1 s, which was less than the primary's round of renewals. Under
  TLS it also took no forwarded reply while its grants were a second late. And a link between processes gave up each
  attempt to connect after 1 s, so no raise of a ceiling could reach the store. The simulator has no connections.
- **Fix.** A forwarded request is kept for up to 4 s while the primary says that it waits for a round, and the client
  listens for as long. Late grants now show that a view is current, as of their round's start, which is
  [all that revocation needs](forwarding-on-late-grants.md). One attempt in each dial gets 3 s to connect, and a
  link bears a stall of three round trips if that is over 1 s.
- **Cost.** A forwarded request may be refused after 4 s, not 1 s. A link to a silent peer has one more socket open, and
  logs its failure after 3 s, not 1 s. A link that was opened on a long path keeps its patience if the path shortens.
- **What is left.** A server's time is late by the way from the store, so its timestamps lag by half the round trip:
  0.6 s at 1.2 s. The tester also saw values 4 to 6 s late under `--lease 30ms`, with jitter and one server without TCP,
  on a busy machine. That has not been traced, but a server without TCP can raise no ceiling.
- **Tests.** `TestServersOverASecondFromTheStoreForwardForOneAnother` and
  `TestRequestsAreForwardedAtAnyRoundTripThatALeaseAllows`, in the simulator;
  `TestTimestampsStayNearRealTimeThoughServersAreOverASecondFromTheStore`, in `./test/packets`;
  `TestAPatientAttemptConnectsOnALongPath` and `TestViewIsCurrentOnAPathSlowerThanTheLeaseButOnlyAsOfItsLastRound`.

**Later, 2027-01-08.** Far servers lag while none has TCP or a tunnel, which is now a known issue:
see [safer-defaults.md](../decisions/safer-defaults.md).
