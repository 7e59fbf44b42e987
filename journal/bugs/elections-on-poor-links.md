# The store kept electing on links that were late, thin or had jitter

Date: 2027-01-09. Found by independent tests of delays and of lossy links (DL1, DL3, NC1, NC2, TC2).

- **How it showed.** No leader lasted, so nothing failed over and timestamps fell behind. Each figure is the longest wait
  on real processes, and those after the fix are from single runs.

  | between members | before | after |
  |---|---|---|
  | jitter of 500 ms | 13.3 s | 1.8 s |
  | TCP 250 ms later than UDP; a primary dies | until the delay ended | under 0.1 s |
  | TCP 700 ms later, also for servers | 13.6 s | 0.3 s |
  | 2% loss; a zone is lost during a create of 100,000 IDs | over 32 s | 3.3 s |

- **Cause.** Members measured their distance by the quickest datagrams, and most timeouts ignored even that. But Raft went
  by TCP, where its heartbeats waited behind large entries and lost segments.
- **Fix.**
  - The distance follows the slowest recent heartbeats, and lengthens the limits on silence, lateness and stalls.
  - While a link is unsteady or carries a large message, the small messages of Raft, reservations and reads go in datagrams
    too. Probes do not, so a broken link still gets a detour. A restart still goes by the connections alone.
  - A large message that is moving excuses late probes, and a stall of up to 4 s more.
  - Large commands enter the log one at a time, and give way to a failover for up to 1 s.
  - Links ask for BBR.
- **What failed.** Copies of Raft's own appends passed in the simulator, but on real processes with jitter, calls waited
  56 s. An append that overtakes another is refused, and the receiver kept the fragments of only one message. A hedge now
  holds all the entries that are not acknowledged, and eight messages may be interleaved. One run in four then still
  waited 24 s. Traces showed links that looked steady for a moment, and lost their hedges. Those now last eight round
  trips longer.
- **Why order is safe.** Raft, reservations and reads already bore repeated and reordered messages. A hedge of entries is
  an append that Raft could have sent. No rule of the log changes, and release 0.2.0 reads these datagrams.
- **Cost.** Up to 260 KB a second of datagrams on an unsteady link, and a server's proposal may enter the log twice. A
  leader whose own links are thin keeps its place for up to 5.5 s of a large command, and not 0.2 s.
- **What stays.** No ceiling rises while a large entry crosses the links, so timestamps were up to 5.5 s behind in the last
  case above, under CUBIC. With BBR they were not behind, and the longest wait was 1.1 s. An entry that needs over 5 s
  still costs an election (NC1). There are no hedges below cluster version 3. P59 and NC4 stay open.
- **Not shown.** TC2, a store with no steady leader at round trips of 0.8 s, was not reproduced: the simulator passes that
  case without the fix too. The constant that its report blames now grows with the distance.
- **Tests.** `TestStoreKeepsItsLeaderOnSlowLinks`, `TestLargeCommandOnThinLinksCostsNoElection`,
  `TestFailoverIsInTimeThoughALargeCommandCrossesThinLinks`, `TestFailoversAreInTimeThoughTCPIsLateBesidePromptUDP`,
  `TestStoreKeepsItsLeaderThoughItsMembersPathsHaveJitter`, and the episodes `members-jitter` and `members-late-tcp`.
