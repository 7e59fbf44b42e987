# A restored leader that had forgotten every server's revocation stopped all service

Date: 2027-01-07. Found by a sweep of the simulator, with seed 914512058763063 at 39d580d9.

- **How it showed.** The leader of six members was restored from a snapshot of its memory, taken just before both
  servers were revoked. It went on leading at revision 13, with its followers at 15, and no server registered again.
  In the scenario below, nobody was served ten minutes later either.
- **Cause.** A [restored leader](restored-member.md) finds out what it lacks only when it proposes an entry or begins
  a read. This one did neither. Its catalog had the old incarnations as live, so it dropped each new registration before
  proposing it. It could not revoke them, since the followers had done so already and suspected nobody. No group had a
  primary to ask for a ceiling. Its Raft heartbeats kept the followers from calling an election.
- **What ends it.** A restart of the leader. So does any read at the leader, as when a client brings it a later route.
- **Fix.** A leader joins again if a member's heartbeat says that it has applied an entry of the leader's term that the
  leader lacks. An acknowledgement or a read's reply had that effect already.
- **Cost.** One comparison for each heartbeat.
- **Test.** `TestLeaderThatIsRestoredToBeforeEveryServerWasRevokedStopsNoService`.
