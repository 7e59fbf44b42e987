# Links that recover quickly

Date: 2027-01-04

- **Problem.** After a partition heals, a TCP link between two processes can stay silent for seconds, because TCP
  doubles its wait after every loss.
- **Choice.** Drop a connection whose data has gone unacknowledged for 1 s, and begin a fresh dial every 200 ms.
- **Deciding figure.** After a cut of about 4 s, traffic resumed in 162 ms, against 2,412 ms with plain TCP.
- **Superseded in part.** The pair of quick and patient dials gave way to
  [one dialer for everything](dialing.md#one-dialer). The 1 s and the 200 ms stand.

---

TCP doubles its wait after every loss, so a link sleeps on long after a partition has healed, and then
delivers old news. The protocols above tolerate loss but not stalls. The aim: traffic within about 300 ms of healing.

**Trial.** One endpoint sent a message every 20 ms to another, through a TUN device that dropped every packet during
a cut (Linux, no added delay). Each cell is the worst of four cuts, of lengths 55 ms apart: milliseconds from healing
until a message *sent after healing* arrived.

| cut, seconds | 0.25–0.4 | 0.45–0.6 | 0.7–0.85 | 0.95–1.1 | 1.3–1.45 | 2.3–2.45 | 4.2–4.35 |
|---|---|---|---|---|---|---|---|
| no socket options, a 3 s dial | 408 | 181 | 796 | 508 | 192 | 822 | 2,412 |
| with `TCP_USER_TIMEOUT` of 1 s | 378 | 211 | 542 | 290 | 961 | 984 | 957 |
| **and a fresh dial every 200 ms** | 379 | 180 | 541 | 291 | 141 | 168 | 162 |
| the same, with a timeout of 300 ms | 290 | 200 | 185 | 193 | 129 | 173 | 171 |

**Choice.** The third row. It misses the aim for some cuts shorter than a second, which are still at the mercy of
TCP's own timer. The fourth row meets it everywhere, but (by reasoning, not trial) it would reset a link whenever a
packet is lost twice running or a receiver stalls for 300 ms, and a snapshot might never cross a poor network.
Datagrams wait for none of this.

Quick dials run beside one patient dial. Growing the timeout after each failure would be simpler, but leaves a link
slowest just after the longest partitions, as the second row shows for a long timeout.

**A wrong guess.** `TCP_THIN_LINEAR_TIMEOUTS` was meant to cover the short cuts. The figures were the same with and
without it, presumably because a cut link soon has too many packets in flight to count as thin. It was removed.

**Idle cost.** A link checks for a hang-up with one non-blocking read before each batch, so it needs no reading
goroutine. 1,000 idle links, both ends in one process, took 23.5 MiB of heap and stack and one goroutine an end.
After 30 s of silence those goroutines had all ended.
