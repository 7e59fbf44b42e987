# A member with a full disk granted to no server that registered later

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One disk of four was full. Another member was restarted, or the servers were. Then one member died,
  and all service stopped, though three members and every server were up.
- **Cause.** A member applies only the entries that it has saved. So with a full disk it knew no server that registered
  later, and granted it no lease. With one disk full, any member's start restarts the store, and every server registers
  anew.
- **Fix.** The member does what its own restart would do: it withdraws from Raft, and becomes
  [provisional](starts-on-full-disks.md) (`isLeftBehind` in `core/store/provisional.go`). It does so only if a save
  has been stuck for 4 s, a server that it lacks is renewing, and a majority of the *other* members can commit, so that
  nothing needs it meanwhile. A member that has already left Raft, to save the log of a later era, becomes provisional
  without withdrawing.
- **Why it is safe.** It takes the same steps as a member that has started, and has forgotten less. So
  `spec/provisional.pml` covers it.
- **Cost.** The member grants nothing until it has caught up. If another dies in just that moment, the servers that it
  did know lose its grants too. A disk that suddenly takes over 4 s makes its member join again if a server registers
  just then, which costs a copy of the log. Nothing changes while the disks save.
- **Attacked.** Another tester gave one disk syncs of 3 s, and cut the servers off from another member. The slow member
  withdrew whenever a server registered, so its grants never counted, and the server registered anew, without end. The
  wait, then 2 s, now grows by twice the time of the last save. `TestMemberWithASlowDiskStaysProvenWhenServersRegister` shows it. With a
  full disk and the same cut, one new server made the member withdraw, and all the others lost its grants. It now stays
  while one of those other members hears fewer servers than it does:
  `TestMemberWithAFullDiskStaysProvenWhileTheServersCannotSpareIt`.
  The tester also killed a member just after one with syncs of 2.2 s had withdrawn, and service stopped for over 50 s.
  Hence the 4 s: `TestMemberWhoseDiskHasJustTurnedSlowStaysProven`. A disk that is full, or suddenly takes over 4 s,
  [still causes it](death-during-a-withdrawal.md). A third tester found that the
  [wait had no bound](moment-of-room-on-a-full-disk.md), that the
  [servers were miscounted](withdrawal-miscounted-servers.md), and that the member then
  [suspected nobody](provisional-member-suspected-nobody.md).
- **Why the rule stays.** Without it, 45 of the 48 cases of one full disk and one later death in the second test below stop
  service, with no partition and no bad timing. The one outage that it is known still to add needs a death in the moment of
  the withdrawal.
- **Test.** `TestMemberWithAFullDiskGrantsToServersThatRegisterLater`,
  `TestOneFullDiskAndOneDeathStopNoServiceAfterServersRegisterAnew` and
  `TestMemberWithAFullDiskStaysProvenWhileTheOthersCannotSpareIt`, in `internal/lab/sim`.
- **Still open.** The member stays behind if the others lose their majority before it has caught up, while a server is
  cut off from one of them, or if the store is odd.
  `TestMemberWithAFullDiskGrantsToLaterServersThoughAnotherDiesWithinSeconds`,
  `TestMemberWithAFullDiskGrantsToLaterServersThatAreCutOffFromAnother` and
  `TestMemberOfAnOddStoreWithAFullDiskGrantsToServersThatRegisterLater` are expected to fail. Left to try: a proven
  member could apply committed entries in memory, ahead of its disk.
