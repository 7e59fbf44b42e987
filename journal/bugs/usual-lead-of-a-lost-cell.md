# An ID went back if it was created just after its cell was lost

Date: 2027-01-10. Found by the tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** A cell restarted, which put its tenants 6 s ahead, and was then lost. An ID that was at once created in another went 1 to 2.6 s
  back, with no advance anywhere. Release 0.4.0 has it too.
- **Cause.** A create left out the usual lead of a silent or lost cell, as if the clock had passed that.
- **Fix.** The leader waits until a group can be lifted above that lead, and does not probe again meanwhile. No tenant gets an offset for it.
- **A wrong guess.** For a silent cell the lead was first counted from the start of the probe, to hide the wait in it. The ID still went 180 ms back,
  probably since the catalog's time is that of its last entry. It is now counted from the probe's failure.
- **Cost.** A create that is forced past a silent cell takes about 7 s, where it took under 4. Others wait only in the 3 s after a forced removal.
- **Below version 6** the catalog can keep no record of a loss, so the bug stayed. There the leader now holds a removal, or a forced create, until 7 s after
  the command began. That covers the tenants that an emptied cell has just deleted too. It costs every removal at that version 7 s.
- **A restored cell** released its tenants 2 s below that lead too, as the test of these fixes found (ZC6). Another cell's removal can end its wait as well, so the removal
  of a lost cell now takes those 7 s at every version. An offset would have put every tenant ahead for good.
- **Tests.** `TestRestoredTenantGoesOnAboveTheUsualLeadOfACellThatIsGivenUp`,
  `TestIDGoesOnAboveTheUsualLeadOfACellThatHasJustFailed`, `TestIDIsCreatedAgainAtOnceAfterACellThatHasJustRestartedIsLost` and
  `TestSurvivorThatIsNotFinalizedCreatesAnIDAboveTheUsualLeadOfALostCell`.
