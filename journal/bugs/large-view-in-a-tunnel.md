# A large view never got through a tunnel

Date: 2027-01-06. Found by an independent tester. Service returns now, but is **open** for being late.

- **How it showed.** With [TCP blocked](service-needed-tcp.md), restarted servers served nothing for the 70 s that they were
  watched: with 40,000 tenants at round trips of 500 ms, or 500,000 at 120 ms.
- **Cause.** A link gave each write 2 s, and 1 s more for each MiB. A tunnel moves 74 KB in a round trip, so on a long path a
  large view missed that deadline though it never stopped moving. Each new attempt began from nothing.
- **Fix.** In a tunnel, each 16 KiB has a deadline of its own. The tunnel still notices a silent peer by itself, and it is closed
  at once if the peer moves. Links over TCP are as they were.
- **Measured,** once each, on a busy machine. The two cases are served after 21 s and 15 s. With TCP they took 9 s and 5 s.
- **Cost.** A peer that acknowledges a tunnel's data and does not read it keeps its link for 9 s, where it kept it for 2 s.
- **Still open.** That is over 10 s. The window of 64 segments limits the speed, and a larger one needs a new form of
  acknowledgement. The receiver also gives up on a message after 224 s. And [tunnels are slow to be made](tunnels-late-on-long-paths.md).
- **Tests.** `TestLargeMessageCrossesALongTunnel`, in `./internal/net/transport`. `TestMegabytesCrossALongPathWithinTenSeconds`, in
  `./internal/base/tunnel`, is expected to fail.
