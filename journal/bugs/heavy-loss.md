# Heavy loss stopped the store, because TCP was slow to repeat

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** With 30% of all packets lost for 25 s, and nothing down, callers waited for 21 to 26 s. Followers
  lost their leader several times a second. At 20%, with the leader and a primary dead, plain callers waited for 13 s.
- **Cause.** Raft, proposals and deltas travel on TCP links. Linux waits at least 200 ms before it repeats a segment,
  however short the path, and doubles that at each loss. That is a whole election timeout, and a link is given up after
  1 s, which is three tries. With only TCP's packets lost, callers waited for up to 22 s; with only UDP's, 4.9 s.
- **Fix.** A link sets its least timeout to 20 ms (`net/transport/tune_linux.go`). The measured round trip comes on top,
  so a long path is not flooded. The longest wait in the same runs is now 3.1 s, 4.3 s with the leader and a primary
  dead, and 2.6 s at 20%.
- **Cost.** A segment is repeated needlessly if its acknowledgement is over 20 ms late. Of 8,000 segments in a calm
  run, two were repeated, against one before. No format changes.
- **Open.** The socket option exists since Linux 6.15. On an older kernel an operator can set `rto_min` on the routes;
  anything else needs a transport that does its own retransmission. And 30% is near the limit even so: one failover in
  `test/packets` took 8.6 s, and two runs under TLS that were also starved of CPU took 13 and 24 s.
- **Tests.** `TestALinkRepeatsALostSegmentWellWithinAnElectionTimeout` checks the option. In `test/packets`,
  `TestLateServiceGoesOnThroughHeavyLoss` repeats the case with `-lossy`; without the fix its failover took 22 s.
  `TestLateServiceGoesOnThroughHeavyLossOnAnOlderKernel` shows what is open.
