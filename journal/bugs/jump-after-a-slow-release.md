# A failover jumped by seconds because one member's disk was slow

Date: 2027-01-09. Found by the simulator's [new judge of steps](weak-judges.md), in its first 200 seeds.

- **How it showed.** A failover put a group 2.2 s ahead, though a majority knew what the server had taken. One member had
  just restarted, and syncs took 20 ms.
- **Cause.** A member says what a server took when it releases that server, which follows its own syncs. If the first
  majority to do so included one that did not know, the leader waited only 10 ms for another.
- **Fix.** It waits for up to 0.5 s, and only for a member that it hears and that could complete the majority.
- **Cost.** Such a failover is as slow as that member's disk, and 0.5 s slower if the disk hangs. No other failover waits.
- **Test.** `TestFailoverMovesNoTimeThoughAMemberThatKnowsHasASlowDisk`. It was not tried on real processes.
