# Tunnels come late on long paths

Date: 2027-01-06. Found by two independent testers. Fixed on 2027-01-08.

- **How it showed.** With [TCP blocked](service-needed-tcp.md) between the processes, the store restarted. HTTP callers at members waited
  11 s at round trips of 100 ms, and 10 to 17 s at 200 ms. A Go client that alone lacked TCP waited 14 s at 400 ms, after a
  restart of everything. With TCP, all were in time.
- **Cause,** from reading the code. A path is examined when it is first dialled, which takes 0.5 s and twelve round trips. Up
  to three examinations come in turn: between members, to a server, and the forwarder's. A restarted process remembers none.
- **Fix.** The trials overlap, so a verdict takes three round trips and 0.75 s. There are still ten, as far apart as on a short
  path, and each attempt by TCP now leaves together with the datagram whose answer makes it count.
- **Cost.** A process that falls silent in mid-examination is sent an attempt and a datagram every 75 ms, for 3 s.
- **Test.** `TestThreeLongPathsInTurnGetTunnelsWithinTenSeconds`, in `./internal/base/tunnel`, now takes 6.9 s at round trips of
  300 ms. It times the examinations alone, without a cluster. The restarts above were not measured again.
