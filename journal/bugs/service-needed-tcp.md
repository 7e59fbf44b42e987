# Service needed TCP

Date: 2027-01-06. Found by an independent review. **Open** for TCP that connects and then carries nothing, and on long paths.

- **How it showed.** A firewall dropped TCP and passed UDP. Servers went on serving, but a dead primary got no successor.
  Under TLS a new Go client was never served. A member could forward no HTTP call, and no server
  [heard of a revocation](revocation-without-tcp.md).
- **Cause.** Raft, views, secrets and tickets need a reliable stream, or a TLS handshake, and only TCP gave one.
- **Fix.** `base/tunnel` carries a stream in datagrams, to the same port. It lies under TLS and under the port's limits,
  so no protocol above it has changed. Links, requests for tickets and a member's forwarding can use it.
  - A tunnel must not harm a cluster whose TCP works, so silence alone makes none. If TCP is refused, or has not
    connected in 0.5 s, the peer is sent a datagram, beside the usual attempts. TCP counts as blocked only if ten more
    attempts fail, each just after the peer has answered one. A dead or paused peer, or a partition, looks different.
  - TCP is then tried every second, and its first success closes the path's tunnels.
  - The accepting side keeps nothing until a cookie shows that the caller receives at its address. It ignores new
    callers while it has a backlog of datagrams.
- **Measured,** once each, with the kernel's firewall. A failover took 4.1 s, a new client under TLS 2.7 s, and a
  restart of every process under TLS 4.5 s. A revocation refused the thief, and held up no other call.
- **Cost.** A new kind of datagram. A dial that fails or is slow costs a socket, and up to two datagrams of 39 bytes a
  second. A tunnel moves at most 74 KB in a round trip, and a process has room for about 200 tunnels' handshakes at
  once. It is a way to go on serving until the firewall is mended, and the processes log that.
- **Not built.** A client's own streams use no tunnel, since they exist for where UDP fails. Commands and stock clients
  need TCP.
- **Still open.** A firewall, or too small an MTU, can let TCP connect and then drop its data. No tunnel is made then. Left
  to try: examine a path after a link stalls too, and count a trial as passed only once a full segment is acknowledged.
  The danger is that a lossy path would more often pass for a blocked one.
- **Also open,** on long paths: tunnels [come late](tunnels-late-on-long-paths.md), and [move a large view slowly](large-view-in-a-tunnel.md).
- **Tests,** in `./test/pods`: `TestLateAPrimaryDiesWhileTCPIsBlocked`, `TestLateAGoClientNeedsNoTCPUnderTLS`,
  `TestLateAMemberServesHTTPThoughTCPToTheServersIsBlocked`, `TestLateARevocationWithoutTCPStopsOnlyTheThief` and
  `TestLateAClusterStartsWithoutTCPAndReturnsToIt`. `TestLateAPrimaryDiesWhileTCPConnectsAndCarriesNothing` is expected
  to fail. `base/tunnel` has tests of its own.
