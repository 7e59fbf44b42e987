# Timestamps stayed behind for a moment after the store could save again (J58, RE12)

Date: 2027-01-09. Found by narrowing the simulator's [judge of lag](wide-excuses.md), and shown on real processes by the
check of clients' records.

- **How it showed.** Every member's disk hung for 10 s, and then took 100 ms for each sync. For 1.4 s more, values were up
  to 8.5 s old. Order was kept.
- **Cause.** A server made its callers [wait 3 s](lag-after-a-cut.md) for a ceiling only once in each lag. After that it
  served late values until a raise was saved, and asked for one only every second.
- **Fix.** At any sign that the store saves again, the server asks at once, and its callers wait for up to 1 s more. The signs
  are an answer to an old raise, a grant that says that the store can commit, and a member's word that its stuck save has ended.
- **A first try** had only the first two signs. Late values then ended 0.09 to 0.26 s after the mend in the simulator, and
  0.23 s on real processes, since the first commit may need an election. The member's word is an answer with no ceilings, which
  a server of 0.4.0 takes without harm.
- **Cost.** A store that keeps relapsing, or whose syncs take seconds, holds callers up for 1 s in every 3. A longer or more
  frequent wait could meet a failover, and cost the 10 s.
- **What no design can fix.** Until one sync has ended, a mended disk looks just like a hung one. The test used to call at the
  very instant of the mend. It now waits for one sync, and then judges 200 calls.
- **Test.** `TestTimestampsAreNearRealTimeAsSoonAsTheStoreCanSaveAgain`.
