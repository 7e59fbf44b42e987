# A far member did not stand in for a near one that was of no use

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** On real processes, three members were close together, and the fourth was a round trip of 540 to
  700 ms away. One of the three came back from a blackout with an empty disk, or its disk hung, or it reached no server.
  The restart or the failover had not ended after 26 s. With that member dead, they took 9.7 s and 5.9 s.
- **Cause.** A member's [distance](bug-far-members.md) was the round trip to the nearest majority that sent heartbeats.
  The useless member completed that majority, so the other two dropped all the far one's heartbeats as stale.
- **Fix.** None yet.
- **Test.** `TestFarMemberStandsInForANearOneThatIsOfNoUse`, in the simulator, is expected to fail.
