# Timestamps lagged when ceilings were raised late

Date: 2027-01-05. Found by the outside check.

- **How it showed.** The servers were cut off from a working store for 13 s. Just after the repair, calls got timestamps
  10 to 11 s behind real time. An independent check also saw a lag of 1.07 s with no cut, after the store had changed its
  leader three times in 4 s. Order was kept.
- **Cause.** No value may pass its ceiling, and a server went on issuing just below one that real time had passed. After
  a cut the lease returned at once, but the ceilings only at the next routine raise.
- **First fix.** A server whose lease returned waited for new ceilings, but for half a second at most. That left the lag
  wherever a save took longer, and wherever no lease had lapsed.
- **Fix.** Whatever the cause, a request whose values would lag by over half a second waits for a new ceiling, which the
  server asks for at once (`core/server/catch_up.go`). It does not wait if even fresh raises leave it behind, so the
  store's answer now says how old the entry is, and which renewal the member had last seen.
- **Lost answers.** Only a server's upstream answered its raises. While saves were slow the server kept changing its
  upstream, and could miss every answer for 5 s. The member that passed a raise on now answers it too.
  `TestRaiseIsAnsweredThoughItsServerHasTurnedToAnotherMember` fails without that.
- **Cost.** If the store can save nothing, tenants pause once for 3 s, about 3 s after its last save. They used to be
  served throughout.
- **What no design can fix.** A store that saves nothing leaves a choice between late values and none. After 3 s the
  server takes the first. A longer wait would cover slower disks, but leave too little of the 10 s for a failover.
  `TestTimestampsStayNearRealTimeThoughNoDiskSaves` is expected to fail.
- **Test.** `TestTimestampsAreNearRealTimeAsSoonAsServersRegainTheStore`,
  `TestTimestampsAreNearRealTimeAfterACutThoughSavesAreSlow`, `TestTimestampsStayNearRealTimeWhileTheStoreIsSlowToSave`,
  `TestLateAnswerToARaiseDoesNotEndTheWaitForAFreshOne`.
- **Open: syncs of over 2 s.** On 2027-01-06 an independent tester saw a lag of 9 s, with one member dead and one whose
  syncs took 2.5 s. Commands were still confirmed. We tried putting every ceiling at the horizon, 5 s ahead and not 3 s.
  In the simulator that held for 22 s and not 2 s, and the lag then grew as before. It would also lengthen every
  failover's jump, so it was dropped. The tester saw repeated elections, so a leader that outlasts such syncs is left to
  try. No rule helps once a save takes longer than the horizon allows.
  `TestTimestampsStayNearRealTimeThoughSyncsTakeSeconds` is expected to fail.
