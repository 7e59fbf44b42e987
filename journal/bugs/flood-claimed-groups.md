# A flood made a standby claim a healthy primary's groups

Date: 2027-01-10. Found by CI.

- **How it showed.** In `TestFloodOfForwardedRequestsCostsNoServerItsLease`, on 32 cores under the race detector, one
  server's four groups went to another, and an honest call waited 4.5 s.
- **Wrong guess.** That the control of sick servers had dismissed it or cut its share. No failover was logged, and the
  groups were pinned. A standby had claimed them, after 0.7 s without a timely reply to what it had forwarded.
- **Causes.** CI kept no logs of the members, so these come from the code and from runs on two cores.
  1. Since [one thread reads everything](../decisions/usual-wait.md), only the first reader took forwarded requests and
     ran the timers. In a flood it waits for a turn of each of the 15 others.
  2. A turn was 192 datagrams, which in a flood is 2,500 requests. Each reader takes two such turns before it sheds.
  3. A standby held a primary's late replies against it, even while its own requests queued.
- **Fix.** A reader that has a backlog also reads the peers' socket and runs the timers. A turn ends at the first batch
  that brings it to 512 requests. A standby with a queue claims only from a primary that does not answer at all.
- **Cost.** None without a backlog. A primary behind a slow link keeps its groups for as long as its standbys queue,
  unless the store finds it sick.
- **Tests.** `TestInAFloodTurnsAreShortAndPeersAreHeardWhileTheFirstReaderWaits`,
  `TestReaderWithABacklogTicksInPlaceOfTheTimer` and `TestStandbyWithAQueueClaimsFromASilentPrimaryAndNotFromALateOne`.

The same test on two cores, which is far harsher than CI, and with the race detector:

| build | two readers: failures | longest step, s | four readers and a lease of 3 s: failures | longest step, s |
|---|---|---|---|---|
| before | 3 of 3 | 0.64 to 0.80 | 1 of 3 | 0.72 to 1.05 |
| the first two fixes | 1 of 4, a dismissal | 0.19 to 0.64 | 2 of 3, both with a claim | 0.22 to 0.30 |
| all three | 0 of 1 | | 0 of 3 | 0.21 to 0.25 |

**Still open.** On two cores the flood is several times what the servers can even read, so the kernel drops honest
requests too. Those calls wait until the sockets have drained, for 5 to 9 s, with any of these builds.

[experiments/flood](../../experiments/flood) ran eight times for each build in turn, on three cores, with the default lease and
no race detector. The later build has other changes too. **Nothing was repeated on 32 cores,** where a server has 16 readers.

| commit | runs in which groups moved | ordinary calls: median, ms | longest, ms |
|---|---|---|---|
| 5a7abe2c | 4 of 8 | 100 to 292 | 1,171 to 3,661 |
| cb2a7883 | 0 of 8 | 83 to 143 | 519 to 1,422 |

**Open in part.** What is left is KN15 in the known issues, and `TestFloodCostsNoServerItsLeaseThoughAllShareTwoCores`
shows it.
