# A busy client's window stayed shut while rounds were slow

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** With the store 250 ms from the servers, two of three servers died. A client with 2,000 calls a
  second then kept a backlog of 21 s. An independent tester found it, in the first fix for
  [the lasting overload](lasting-overload.md).
- **Cause.** That fix had servers say *parked* only once rounds took 500 ms. But that reply opens the client's window,
  so a client got only eight datagrams through in each round.
- **Fix.** While rounds are late, a server again acknowledges the requests of a client with a backlog: those that stand
  for several calls, or that share a datagram. A lone call still gets one reply.
- **Cost.** One more packet for each such datagram, also in an overload.
- **Test.** `TestClientWithABacklogIsAcknowledgedWhileRoundsAreSlow`, in `internal/core/server`.
