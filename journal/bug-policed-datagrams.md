# A busy client stays on UDP that is limited to a trickle

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it showed.** A firewall let through 20 datagrams a second from a Go client with 400 callers. The longest waits
  were 9.7 s, and 10.7 s under TLS, though TCP was perfect. In the client's core, with 12 servers, they are longer.
- **Cause.** Any fresh reply in a datagram counts as proof that UDP works, and drops that server's stream
  (`noteTransport` in `core/client/streams.go`). So the callers share the trickle.
- **Why it is open.** The client sees heavy loss with no delay, which is also what it sees behind an overloaded switch
  port with a short queue. There, a crowd of clients that turn to streams and forwarding would keep the overload going.
  A fix must tell the two apart, perhaps by trying one stream alone and comparing. Merely keeping streams for longer
  [mends this, but lets an overload last](bug-very-lossy-client.md#what-was-tried).
- **Test.** `TestBusyClientIsServedThoughItsDatagramsArePoliced`, in `internal/core/client`, is expected to fail.
