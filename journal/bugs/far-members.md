# Nothing failed over if the store's members were far apart

Date: 2027-01-06. Found by the review of e69f4ed.

- **How it showed.** The review found it. With round trips of 550 ms between the members, and no loss, the store had no
  leader, and a dead primary got no successor.
- **Cause.** A heartbeat counted only if it echoed something from the last 500 ms. Elections and reads had fixed
  timeouts too.
- **Fix.** Each member measures its round trips by those echoes. Its *distance* is the time by which the round trip to a
  majority exceeds 100 ms, and it lengthens those timeouts by that (`core/store/distance.go`). A member with a majority
  nearby has no distance, and still treats a far one as unreachable. The estimate falls at once and rises slowly, so a
  stall does not pass for a long path. A near member [must be of use](useless-near-member.md) to count.
- **Safety** does not rest on the estimate. A restart's reading of the clocks did rest on the 500 ms. So each reading
  now comes with the measured bound on its age. A restart waits out any excess, as it does a disagreement of clocks, and
  a restore adds it. A first attempt added the excess to every reading. That could put the store's time ahead if a path
  was slow in one direction, and was dropped.
- **Cost.** Where a majority is over 100 ms away, a dead leader is noticed later, by half the distance.
- **What is left.** Simulated waits, with four members and `--lease 3s`:

  | round trip | the primary dies | with the store's leader | in a blackout |
  |---|---|---|---|
  | 300 ms | 4.5 s | 4.5 s | 6.0 s |
  | 550 ms | 6.0 s | 5.8 s | 8.0 s |
  | 800 ms | 8.2 s | 8.3 s | 11.2 s |
  | 1 s | 9.1 s | 10.0 s | 15.1 s |
  | 2 s | 28.5 s | 22.6 s | 50.2 s |

  Since that table, a new leader proposes a revocation without waiting for its own first entry to be committed. That
  saves one round trip: at 1 s, the middle column is now 8.2 to 9.9 s. An entry that proves needless does nothing.

  Eight and a half round trips remain. It takes about one to miss the leader, two to elect another, and two for each of
  the entries `Revoking` and `Revoked`, whose places [must be
  reserved](../../docs/architecture.md#a-store-members-memory-is-cloned). The members take one in between to release the
  server, and the news takes half of one to reach its successor. At 1.3 s that is 11 s. Every design misses the 10 s at
  some distance, but one that revoked with a single entry would reach 1.3 s. Its members would have to stop granting
  before anything is committed, which is a new rule of safety, and was not tried.
- **Test.** `TestLateTheStoreWorksOverSlowPaths`, on real processes, and in the simulator
  `TestFailoverIsInTimeThoughTheMembersAreFarApart`, `TestMembersThatAreFarApartElectALeaderInTime` and
  `TestMembersThatAreFarApartRestartInTime`, and `TestNewLeaderOfMembersThatAreFarApartBeginsARevocationAtOnce`.
  `TestFailoverIsInTimeThoughTheMembersAreOverASecondApart` is expected to fail.
