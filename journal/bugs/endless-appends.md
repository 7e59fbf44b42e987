# A member that had followed a second store refused the same append for ever

Date: 2027-01-06. Found by a sweep of the simulator's seeds.

- **How it showed.** `tso-lab sim --seed 40472078862862` at b0914868 did not end. The leader sent one member over
  100,000 appends a second, and more with every heartbeat. That member never caught up.
- **Cause.** Under `--trust-clocks`, several old disks had started a second store, whose restart took the same term as
  the real store's. One member had applied that store's entry 136, and then followed the real leader. Raft acknowledges
  its commit index without comparing entries, so the leader counted entry 136 as matched, and would send nothing
  earlier. The member refused every append that followed it. It does check that it holds what the leader counts as
  acknowledged, but did so only beyond its last applied entry.
- **Fix.** It checks that entry too, and joins again if it differs (`lacksAcknowledged` in `core/store/clones.go`).
  It need not wait for that if it knows that it lacks a settled change of members. Such a member stayed in Raft during a
  restart, which may need it. It now leaves once it has applied an entry of that restart: in the real store, the change
  would have come first.
- **Cost.** None known.
- **Test.** `TestMemberLeavesASecondStoreThatHasYetToOpenItsEra` acts out the two restarts.
  `TestMemberWhoseLastAppliedEntryIsNotTheLeadersJoinsAgain` tries the first rule alone.
