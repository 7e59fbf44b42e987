# A busy client starved on UDP that was limited to a trickle

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A firewall let through 20 datagrams a second from a Go client with 400 callers. The longest waits
  were 9.7 s, and 10.7 s under TLS, though TCP was perfect. In the client's core, with 12 servers, they were longer.
- **Cause.** Any fresh reply in a datagram counts as proof that UDP works, and drops that server's stream
  (`noteTransport` in `core/client/streams.go`). So the callers shared the trickle. That rule must stay, since an
  overloaded switch port with a short queue looks the same: heavy loss, and no delay.
- **Fix.** The same as for [a very lossy link](very-lossy-client.md): a tenant that has starved for 3 s is asked for
  on a stream. In the client's core, with 3 to 60 servers, the longest wait is now 3.1 to 4.2 s at 2 to 100 datagrams a
  second, and up to 6.7 s at one a second.
- **Cost.** See that entry. Calls are in time, but many take 3 s. `WithStreamsOnly` makes them quick.
- **Test.** `TestBusyClientIsServedThoughItsDatagramsArePoliced`, in `internal/core/client`.
