# Tunnels come late on long paths

Date: 2027-01-06. Found by two independent testers. **Open.**

- **How it showed.** With [TCP blocked](service-needed-tcp.md) between the processes, the store restarted. HTTP callers at members waited
  11 s at round trips of 100 ms, and 10 to 17 s at 200 ms. A Go client that alone lacked TCP waited 14 s at 400 ms, after a
  restart of everything. With TCP, all were in time.
- **Cause,** from reading the code. A path is examined when it is first dialled, which takes 0.5 s and twelve round trips. Up
  to three examinations come in turn: between members, to a server, and the forwarder's. A restarted process remembers none.
- **Left to try.** Overlap the ten trials, or hold fewer once another path is known to be blocked. Neither was tried. Both make it
  likelier that a short loss on a working path passes for a firewall, so they need measuring under loss first.
- **Test.** `TestThreeLongPathsInTurnGetTunnelsWithinTenSeconds`, in `./internal/base/tunnel`, is expected to fail. It times the
  examinations alone, without a cluster.
