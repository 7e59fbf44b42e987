# A Go client on a very lossy link misses the 10 s

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it showed.** With real processes, 90% of a client's datagrams were lost, and TCP was perfect. The longest wait
  of 50 callers was 12.7 to 19.2 s. With half of all packets lost each way, that of 400 callers was 12.7 s. Before
  [the bounds on what a client adds to an overload](bug-lasting-overload.md), those were 3.4 s and 4.1 s. The client was
  in time with 80% of its datagrams lost, with all of them lost, and with 35% of all packets lost each way.
- **Cause.** The client takes heavy loss for an overload. Lost retries use up its tokens, so it soon has only the
  trickle. Each datagram that does get through drops that server's stream (`noteTransport` in
  `core/client/streams.go`). It also counts as a revival, after which the client dials only once in 5 s.
- **Why the bounds stay.** Without them, an outage of 20 s left a whole fleet overloaded for as long as the load lasted.
- **Test.** `TestBusyClientIsServedThoughMostOfItsDatagramsAreLost`, in `internal/core/client`, is expected to fail. Its
  400 callers never pause, so it failed before the bounds too, with waits of 9 to 21 s. Now many last its whole 30 s.
