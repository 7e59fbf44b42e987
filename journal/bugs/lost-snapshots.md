# Nothing was committed while the leader's snapshots were lost

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** In the simulator, two members of six returned from a long absence just as a third member and a
  primary died. The leader's heartbeats reached the two, and its snapshots did not. The primary never got a successor.
- **Cause.** Every majority needed a snapshot, and only the leader sends one. It cannot be replaced for that, because a
  lost snapshot looks like [a slow one](endless-elections.md).
- **Fix.** A member that has been behind for a second, under a leader that commits nothing, asks the other followers in
  turn for their logs. It hands Raft the first snapshot that comes, as if the leader had sent it
  (`core/store/catch_up.go`). The sender's heartbeat must show that it had applied those entries in the leader's term
  and era, so the leader holds them too. The leader keeps its place.
- **Cost.** While the store is stuck, a snapshot that is merely slow is sent by followers as well. The rule does not
  apply to a restart that has yet to commit an entry, since a follower may hold entries that the restart has lost.
- **Test.** `TestLeaderWhoseSnapshotsNeverArriveIsReplaced`, which keeps its name and demands only service.
