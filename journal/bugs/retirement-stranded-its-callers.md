# A cell that was retired below version 6 stranded its callers

Date: 2027-01-10. Found by the tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** With either cell at version 5, the guide's steps succeeded, and a restarted agent then refused every call under the retired
  cell's ID. So it did at version 6 if that cell had removed its heir first. It took no fault, and no release had it.
- **Cause.** A cell answered for another only on its promise. None could be asked or given in those cases, and no removal by 0.4.0 has one.
- **Fix.** The record is inverted. It says that a cell has declined or been restored since, so all that version 5 has stored keeps its meaning. A cell
  also promises to one that it has removed, unless it has that one's promise.
- **Cost.** Below version 6 a removed cell can again take tenants while another answers under its ID. That is
  [the earlier bug](removed-cell-is-answered-for.md), which needs a forced create and a caller at the wrong agent.
  `TestNoCellAnswersForOneThatTakesTenantsAtVersion5` is marked for it.
- **Tests.** `TestHeirAnswersForACellThatItHasRemovedWithNoFault` and `TestEmptyCellsThatRemoveEachOtherAreNotBothClosed`.
