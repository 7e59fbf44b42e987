# Strangers kept a process's tunnel out

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** [TCP was blocked](service-needed-tcp.md) between the processes. A caller with no certificate held an unfinished
  health check at each member from each of 400 addresses. A server that restarted at its old IP was not ready after 30 s.
- **Cause.** Until its handshake ends, a tunnel is charged 74 KB among the strangers, and a health check 64 KiB. When their memory
  runs out, the largest holder loses its connection, and that was always the tunnel.
- **Fix.** Tunnels from IPs at which a process has shown its certificate have a pool of their own. The server is ready in 1.9 s.
- **Cost.** Up to 16 MiB more, which only those IPs can use.
- **A second fix.** A client, or a process at a new IP, still shares the strangers' pool, and was kept out in the same way.
  There a tunnel is now charged no more than a health check, so it is only one of 256 that may lose a place. A new server
  was not ready after 30 s, and now is in 3.3 s; or in 4.9 s, beside 1,000 addresses and 1,000 connections a second.
  The cost is that strangers' tunnels can hold 19 MB, where the pool counts 17.
- **Not covered.** A flood that turns the whole pool over several times during one handshake still delays those tunnels. The
  [threat model](../../docs/threat-model.md#what-an-attacker-can-do) protects them only against a stranger with one address.
  An IP with two tunnels at once is [kept out with no flood](second-tunnel-evicts-the-first.md).
- **Tests.** `TestStrangersCannotEvictATunnelFromAKnownIP` and `TestStrangersCannotKeepOutATunnelFromAnUnknownIP`, in
  `./internal/net/transport`.
