# A client of streams alone sent a datagram, and crashed its process

Date: 2027-01-10. Found by CI, in `TestChaosWithTheStoreInHalves/six`, once in four runs. It was in no release.

- **How it showed.** A process died in `clientconn.(*Conn).write`, called from the client's timer. CI printed only the end of
  the stack, and not the panic.
- **Cause.** A client that remembers an overload asks its standbys for nothing, to see whether there is still a queue. A probe
  always went as a datagram. Its older user, the search for the nearest server, checked for `WithStreamsOnly` itself, and the new
  one did not. Such a client has no socket. Every server has one of them, for its callers by HTTP and gRPC, so a cut of some
  seconds could later kill a server. The stack's 180 bytes and one request match that probe.
- **Wrong guesses.** The batched nonces, though the test has no TLS; a race with `Close`; and a dump of all goroutines.
- **Why no seed saw it.** The simulator's shell sent whatever datagram the core asked for, socket or not.
- **Fix.** `chooseTransport` decides once, at its top, whether a datagram is possible, and such a client probes on a stream. The
  simulator and the fuzzer now fail on such a datagram. CI's excerpt of a failure shows the start of a crash.
- **Test.** `TestClientOfStreamsAloneTestsForAnOverloadOnAStream`.
