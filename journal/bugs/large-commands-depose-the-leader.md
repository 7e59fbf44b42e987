# Large commands and snapshots held members up until they lost their leader

Date: 2027-01-10. Found by `experiments/scale -random` (KN9, O171), and by reading (RV6).

- **How it showed.** Creating four million random IDs changed the leader 38 times in 47 s, and ten million could time out. Each command stalled
  every server for 0.15 s. A restore's last entry cost an election, and a snapshot held its receiver up for a second.
- **Cause.** A member applied all committed entries, and loaded a snapshot, in one event, during which it sent no heartbeat. A server rewrote its
  table of owners under its lock. And Raft could send a follower 256 MiB, where a link queues 8, so the rest was encoded again.
- **Fix.** See [the decision](../decisions/busy-members.md). Raft now has 4 MiB in flight at most.
- **Cost.** A slow entry needs a clone of the groups and offsets. A member that has a backlog does not campaign until it has applied that.
- **Tests.** `TestEveryEntryThatChangesManyTenantsIsSlowToApply`, `TestEntryThatIsSlowForEveryMemberCostsNoElection`,
  `TestLeaderWhoseJobIsStuckIsReplacedAsQuicklyAsASilentOne`, `TestAnEventAppliesOnePageOfALongBacklog`, `TestLargeSnapshotIsLoadedBeforeItsEvent`,
  `TestLeaderSendsASlowFollowerNoMoreThanALinkQueues`, and on real processes `TestLargeCommandsTakeEffectWholeBesideALoad`.
