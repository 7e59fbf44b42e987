# A leader that was being removed told two members to take over

Date: 2027-01-08. Found by a sweep of the simulator: seed 543973175716009, at 35246fcb.

- **How it showed.** With no fault at all, under `--lease 3s`, the removal of the store's leader took over 10 s.
- **Cause.** Each repeat of the command chose the member that was then furthest along. Two repeats chose different ones,
  both campaigned in one term, and the vote was split. The old leader won the next term. Each term waits out the leases
  before it changes the members, so that wait came three times.
- **Fix.** `HandOverLead`, in `core/store/replica/election.go`, leaves a handover alone while its successor is in reach.
- **Cost.** A successor that is in reach but does not catch up is kept until Raft gives up on it, after 0.6 s.
- **Test.** `TestLeaderThatIsRemovedHandsOverInOneElectionThoughTheCommandIsRepeated`. Under twelve seeds, 28 of its 144
  runs failed, and none does now.
