# Among strangers, a new IP's second tunnel evicts its first

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it shows.** Under TLS, 400 addresses each hold an idle health check at the members, and TCP is blocked for a new
  server. At round trips of 200 ms it is not ready after 40 s; with no crowd it takes 9 s. At 70 ms or less it takes 4 s.
  A dozen agents at one IP fare likewise.
- **Cause.** When the [strangers' pool](strangers-evicted-a-tunnel.md) is full, the largest holder loses its oldest
  connection. An IP with two tunnels is the largest, and its oldest is the one in its handshake. `dialPeer` begins another
  attempt every 200 ms, so on a long path one process opens the second tunnel by itself.
- **Left to try.** Charge a stranger's tunnel for the bytes that it holds. Or begin no second attempt on a path where TCP
  is known to be blocked, though that does not help several processes at one IP.
- **Test.** `TestSecondTunnelFromAnUnknownIPDoesNotEvictTheFirstAmongStrangers`, in `internal/net/transport`, is expected
  to fail. It shows the eviction, and not the wait.
