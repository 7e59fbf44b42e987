# A diskless member counted as having saved a change of members

Date: 2027-01-09. Found by a review of the [vote from memory](../decisions/diskless-voter.md), and shown in the simulator.

- **How it showed.** With a zone down, a removal took effect though only three disks of six held it. No wrong answer was seen.
- **Cause.** The member skipped the save of the change, and its heartbeats reported it as saved. The leader also took it for
  able to save, since its log kept up.
- **Fix.** The member reports no change as saved until its disk has the whole log. A removal needs a majority without it.
- **Cost.** With a zone down and a failed disk, no member can be removed, as in 0.2.0.
- **Tests.** `TestDisklessMemberReportsNoChangeOfMembersAsSaved` and `TestRemovalIsRefusedIfADisklessMemberWouldHaveToSaveIt`.
