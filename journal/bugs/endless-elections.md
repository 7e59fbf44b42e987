# A slow snapshot deposed one leader after another

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** In the simulator, two members of six returned from a long absence just as a third member and a
  primary died. If a snapshot took 2 s to arrive, the primary had no successor a minute later.
- **Cause.** The [rule that replaces a stalled leader](stalled-leader.md) counted on members that could save no
  entry until they had a snapshot. So each leader was deposed after 1.5 s, and its snapshot was dropped when it came.
- **Fix.** The rule counts only members whose last applied entry is still in the leader's log (`leadsInVain` in
  `core/store/health.go`).
- **Cost.** A leader whose heartbeats pass and whose snapshots never do keeps its place, if every majority without it
  needs a snapshot.
- **Test.** `TestLeaderKeepsItsPlaceWhileASlowSnapshotIsOnItsWay`.
- **Attacked.** An independent check read the rule, and found nothing: a leader whose own disk is slow still yields by a
  separate rule. The test fails without the fix.
- **Since then.** Such a leader [no longer stops the store](lost-snapshots.md).
