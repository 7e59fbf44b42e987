# A restored member never learned what some servers took

Date: 2027-01-09. Found by the simulator's [judge of steps](weak-judges.md), in seeds 7100000744 and 7100007493.

- **How it showed.** A failover put a group 2 s ahead, long after a member had been restored from a snapshot of its memory
  and had joined again. Another member was down.
- **Cause.** The snapshot was older than the server's registration, so the restored member believed that it had known the
  server from the beginning, and named no start in its grants. But the server had known a later start of that member, and
  went on vouching for it. The member rightly took that to mean that it had forgotten something, and nothing ever ended this.
- **Fix.** A member that sees such a renewal names its present start, as after a restart, and the server vouches for that.
- **Cost.** Its grants do not count for that server until the others have confirmed a round. If they are too few, the
  server registers anew, again as after a restart.
- **Test.** `TestFailoverMovesNoTimeLongAfterAMemberWasRestoredToAnEarlierStart`. It was not tried on real processes.
