# A far member did not stand in for a near one that was of no use

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** On real processes, three members were close together, and the fourth was a round trip of 540 to
  700 ms away. One of the three came back from a blackout with an empty disk, or its disk hung, or it reached no server.
  The restart or the failover had not ended after 26 s. With that member dead, they took 9.7 s and 5.9 s.
- **Cause.** A member's [distance](far-members.md) was the round trip to the nearest majority that sent heartbeats.
  The useless member completed that majority, so the other two dropped all the far one's heartbeats as stale.
- **Fix.** That majority leaves out a member whose save has taken 1.5 s, or that lacks what the rest of a majority have:
  a log, a vote, or a suspect (`ofUse` in `core/store/distance.go`). If no majority is left, every member counts, as
  before. Only the estimate changes, and safety does not rest on it.
- **Cost.** None if all round trips are within 100 ms. Otherwise elections are slower for as long as a near member is
  left out, which can also happen briefly in an ordinary failover or restart. With one of four members 1 s or 2.8 s
  away, a near one that restarted as a primary died cost up to 2 s more (5.9 s), under one seed of four.
- **Test.** `TestFarMemberStandsInForANearOneThatIsOfNoUse`, in the simulator. Under four seeds, with a round trip of
  600 ms, the waits are up to 3.6 s for the empty disk, 6.5 s for the hung one, and 0.6 s for the lost servers.
  On real processes the first cases now take 3.6 s, 4.3 s and 0.6 s. `TestOneVeryFarMemberDoesNotHoldUpANearMajority`
  keeps the cost within the 10 s.
