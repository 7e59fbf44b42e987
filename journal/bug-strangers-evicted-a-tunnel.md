# Strangers kept a process's tunnel out

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** [TCP was blocked](bug-service-needed-tcp.md) between the processes. A caller with no certificate held an unfinished
  health check at each member from each of 400 addresses. A server that restarted at its old IP was not ready after 30 s.
- **Cause.** Until its handshake ends, a tunnel is charged 74 KB among the strangers, and a health check 64 KiB. When their memory
  runs out, the largest holder loses its connection, and that was always the tunnel.
- **Fix.** Tunnels from IPs at which a process has shown its certificate have a pool of their own. The server is ready in 1.9 s.
- **Cost.** Up to 16 MiB more, which only those IPs can use.
- **Not covered.** A client, or a process at a new IP, still shares the strangers' pool. The
  [threat model](../docs/threat-model.md#what-an-attacker-can-do) protects those only against a stranger with one address. Charging a
  tunnel for the bytes that it holds would help them.
- **Test.** `TestStrangersCannotEvictATunnelFromAKnownIP`, in `./internal/net/transport`.
