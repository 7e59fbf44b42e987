# A forgotten advance went back, though the operator's machine had made it

Date: 2027-01-10. Part of R9, which the review of the known issues showed to be no true limit.

- **How it showed.** With the servers' files lost, `--advanced-to none` was believed, and an advanced tenant went back.
- **Cause.** Only transfers left a note on the operator's machine.
- **Fix.** Package `admin`, and so the commands and a managing agent, writes a note before it sends an advance or a creation above a value.
  It removes the note if the store refuses. A restore on that machine is refused until it covers each note of its line of clusters.
- **Choices.**
  - The note is written first, since a command that dies may still take effect.
  - It holds the target and the store's time, and not the offset. The offset is known only afterwards, and the operator's clock may be wrong.
  - Each has a file of its own. One file for a cluster, as transfers have, loses an update when two commands run at once.
  - The first rule demanded what `--advanced-to TENANT=TARGET` gives. But for a day after any outage a backup counts advances from before that
    outage, so it would have refused a backup that had the advance. The rule now compares leads.
- **A wrong step.** A store that does not serve yet refuses with another error, which left the note behind (VO6): `TestAnAdvanceThatAStoreRefusesBeforeItsInitLeavesNoNote`.
- **Two more.** To let a change go on without a confirmed status, the note took any member's, and an empty member's names no cluster (VZ1). It now
  takes a leader's, or that of a member with groups: `TestAnAdvanceIsNotedForItsClusterThoughAnEmptyMemberAnswersFirst`. And an empty store at the same
  addresses could refuse a retry, which withdrew the note of an advance that had taken effect (VZ2). The change now goes only to the cluster that the
  note names: `TestAnEmptyStoreAtTheSameAddressesWithdrawsNoNote`. The last test of the fixes found both.
- **The same elsewhere.** Only the commands noted links, transfers and removals of cells. That code moved into `admin` too:
  `TestProgramThatMovedTenantsLeavesTheNotesThatHoldARestore`.
- **Cost.** One more round trip and two syncs for each such command, and a small file that is kept for good. No file is written for a target
  that every restore passes anyway.
- **Left,** under R9: a restore on another machine, and an advance by bare gRPC.
- **Tests.** `TestARestoreIsHeldToANotedAdvanceUntilItCoversIt`, `TestAnAdvanceInARestoredClusterBindsAnOlderBackup`,
  `TestANotedAdvanceHoldsNoRestoreThatItDoesNotConcern`, and on real processes `TestTheMachineThatAdvancedTenantsHoldsARestoreToThem` and
  `TestAProgramThatAdvancedATenantCannotRestoreWithoutIt`.
