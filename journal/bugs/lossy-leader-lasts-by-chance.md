# A leader on a lossy link can last for 7 s, if every disk is slow

Date: 2027-01-10. Found by CI, once other changes had sent the scenario's first seed another way. It was known as XE3.

- **How it showed.** Every save takes 200 ms, and the leader's link passes half of its small messages and no large ones. After a server's death, the last tenant was
  served in 10.03 s. Of 600 runs, two took over 10 s, and the longest 10.3. At 7f0a0d2c none did, and the longest took 9.7. The medians were 5.8 and 5.9 s, and p99 8.4 and 8.3.
- **Cause,** from the trace. The leader got the failover committed, and then nothing, so ceilings ran out. It was replaced only 7 s after the fault. A standby had meanwhile
  claimed the group from its new primary, and that needless handover took another 0.5 s.
- **Fix.** The run is a restart, an election and a failover, and [elections now take no sync](../decisions/slow-disks.md). None of 1,200 runs then took 10 s.
  The leader can last as long as before. To judge it by the share of its entries that commit would shorten that too, and was not tried.
- **Cost.** None.
- **Test.** `TestLossyLeaderMakesWayThoughEveryDiskIsSlow`.
