# A replacement removed a healthy member, though a failed disk would keep it from finishing

Date: 2027-01-09. Found by an independent test of real processes (DC1).

- **How it showed.** One disk of six had failed. `tso member replace` removed another, healthy member, and could not add
  the newcomer. The store was left with five members, and the loss of a zone then stopped all service.
- **Cause.** The addition waits until every member has saved the removal. The leader kept a healthy member while another
  was out of reach, but not while another could save nothing.
- **Fix.** It also waits while a member's disk is in doubt, or that member votes from memory.
- **Cost.** The member with the failed disk must be mended or replaced first. A disk or a member that fails within about
  1.5 s of the removal still leaves the seat vacant, which is known issue M66.
- **Test.** `TestReplacementBesideAFailedDiskOfSixLeavesAZoneToSpare`.
