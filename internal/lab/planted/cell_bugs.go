package main

const cellsPackage = "internal/core/cells"

// cellBugs break the rules by which tenants move between cells: see package cells.
var cellBugs = []bug{
	plant("cells-source-serves-on", "a source goes on serving a tenant whose move it has decided").
		caughtBy(cellsPackage, "TestAnyScheduleLeavesEachTenantInOneCell"),
	plant("cells-no-bound", "a move carries no bound").
		caughtBy(cellsPackage, "TestAnyScheduleLeavesEachTenantInOneCell"),
	plant("cells-arrives-below", "an arrival lifts no group").
		caughtBy(cellsPackage, "TestAnyScheduleLeavesEachTenantInOneCell"),
	plant("cells-offset-left-behind", "a tenant arrives without its offset").
		caughtBy(cellsPackage, "TestAnyScheduleLeavesEachTenantInOneCell"),
	plant("cells-earlier-move", "a cell takes a move that is earlier than the one that it knows").
		caughtBy(cellsPackage, "TestAnyScheduleLeavesEachTenantInOneCell"),
	plant("cells-created-twice", "a tenant is created though it lives elsewhere, or is on its way").
		caughtBy(cellsPackage, "TestAnyScheduleLeavesEachTenantInOneCell"),
	plant("cells-restore-asks-nobody", "a restored cell serves at once").
		caughtBy(cellsPackage, "TestAnyScheduleLeavesEachTenantInOneCell"),
	plant("cells-late-call", "a late call ends the reservations of a later one").
		caughtBy(cellsPackage, "TestLateCallEndsNoLaterReservation"),
	plant("cells-late-answer", "a source decides on the answer to an earlier call").
		caughtBy(cellsPackage, "TestLateAnswerDecidesNothing"),
	plant("cells-call-overtakes-seal", "a new leader calls while tenants are sealed on the last answer").
		caughtBy(cellsPackage, "TestNewLeaderKeepsTheReservationOfASealedTenant"),
	plant("cells-decision-unmarked", "the entry that decides a move is no command in the trail").
		caughtBy(cellsPackage, "TestDecisionCountsAsACommand"),
	plant("cells-unfenced", "a cell heeds a cluster that a restore has replaced").
		caughtBy(cellsPackage, "TestReplacedSourceIsNotHeeded"),
	plant("cells-stale-placement", "a source decides on a replaced cluster's reservation").
		caughtBy(cellsPackage, "TestSourceDecidesNothingOnTheWordOfAReplacedDestination"),
	plant("cells-ask-once", "a restored cell does not ask again after news of another restore").
		caughtBy(cellsPackage, "TestRestoredCellAsksAgainAfterNewsOfAnotherRestore"),
	plant("cells-no-rank", "a restored cell's tenants outrank no move").
		caughtBy(cellsPackage, "TestRestoredCellsTenantOutranksAMoveThatALaterRestoreRemembers"),
	plant("cells-nothing-handed-on", "a restored cell hands on no move").
		caughtBy(cellsPackage, "TestRestoredCellHandsOnAMoveThatItsDestinationHasLost"),
	plant("cells-backup-holds-move", "a backup holds a move that has not arrived").
		caughtBy(cellsPackage, "TestBackupHoldsATenantWhoseArrivalIsUnconfirmed"),
	plant("cells-seeker-forgotten", "a restore forgets the cells that have called the empty store").
		caughtBy(cellsPackage, "TestBackupFromBeforeTheLinkBringsBackNoTenant"),
	plant("cells-late-link-unasked", "a restored cell does not ask one that it meets later").
		caughtBy(cellsPackage, "TestCellThatWasRestoredWithoutEvidenceDropsTheTenantOnceTheyMeet"),
	plant("cells-namesake-dropped", "a restore takes another tenant's move for that of its own").
		caughtBy(cellsPackage, "TestRestoreKeepsACellsOwnTenantThoughAnotherOfThatIDHasMoved"),
	plant("cells-offsets-untold", "a restored cell keeps what it was told of advances to itself").
		caughtBy(cellsPackage, "TestCellsThatHaveBothForgottenAMoveShareItsAdvance"),
	plant("cells-offsets-covered-early", "a backup of withheld tenants claims to have other cells' offsets").
		caughtBy(cellsPackage, "TestCellsThatHaveBothForgottenAMoveShareItsAdvance"),
	plant("namesake-created", "a tenant is created though another cell has its ID").
		caughtBy(cellsPackage, "TestCreationIsRefusedAnIDThatAnotherCellHasOrHasHadAhead"),
	plant("namesake-intent-ignored", "a leader says that an ID is free while it is creating it").
		caughtBy(cellsPackage, "TestCreationIsRefusedAnIDThatAnotherCellHasOrHasHadAhead"),
	plant("namesake-silence-trusted", "a cell that cannot be asked is taken to lack an ID").
		caughtBy(cellsPackage, "TestCreationIsRefusedAnIDThatAnotherCellHasOrHasHadAhead"),
	plant("namesake-below-its-past", "a tenant that another cell has deleted is created below its past").
		caughtBy(cellsPackage, "TestCreationIsRefusedAnIDThatAnotherCellHasOrHasHadAhead"),
	plant("namesake-restored", "a restore brings back a tenant that was deleted, and created in another cell").
		caughtBy(cellsPackage, "TestRestoreBringsBackNoTenantThatWasDeletedAndCreatedInAnotherCell"),
	plant("pasts-unasked-create", "a create that asked no cell, since a tenant was on its way, goes ahead once that has arrived").
		caughtBy(cellsPackage, "TestCreationThatRacesAnArrivalMakesNoNamesake"),
	plant("pasts-forgotten-untold", "a restored cell does not say how far ahead the tenants that it has lost may be").
		caughtBy(cellsPackage, "TestTenantThatARestoreHasLostGoesOnAboveItsPastInAnotherCell"),
	plant("pasts-offsets-dropped", "a cell is removed, and the offsets of its deleted tenants with it").
		caughtBy(cellsPackage, "TestPastsOfARetiredCellOutliveIt"),
	plant("pasts-removal-unchecked", "a cell is removed though it has had a tenant since it was found empty").
		caughtBy(cellsPackage, "TestOnlyACellThatIsStillEmptyIsRemoved"),
	plant("pasts-removed-cell-creates", "a cell that has been removed goes on creating tenants").
		caughtBy(cellsPackage, "TestOnlyACellThatIsStillEmptyIsRemoved"),
	plant("pasts-advances-unheard", "a cell that is silent or lost counts as having advanced no tenant").
		caughtBy(cellsPackage, "TestTenantOfASilentOrLostCellGoesOnAboveItsPast"),
	plant("pasts-loss-doubted", "a cell that has removed another as empty ignores a third's word that it is lost").
		caughtBy(cellsPackage, "TestAdvanceWithinTheOldSummaryOfARetiredCellIsCoveredOnceThatIsLost"),
	plant("pasts-no-summary-means-none", "a lost cell that sent no summary counts as having advanced no tenant").
		caughtBy(cellsPackage, "TestCellThatSentNoSummaryIsGivenUpOnlyWithABound"),
	plant("retired-cell-creates", "a cell creates tenants while another answers under its ID").
		caughtBy(cellsPackage, "TestRetiredCellTakesNoTenantUntilItIsAddedAgain"),
	plant("retired-reopened-by-late-header", "a header from before its removal reopens a retired cell").
		caughtBy(cellsPackage, "TestRetiredCellTakesNoTenantUntilItIsAddedAgain"),
	plant("retired-forgets-later-heir", "a retired cell reopens while one that was linked later answers under its ID").
		caughtBy(cellsPackage, "TestRetiredCellAwaitsAnHeirThatWasLinkedLater"),
	plant("pasts-bound-skips-withheld", "a restored cell gives up another, and serves its own tenants below that one's bound").
		caughtBy(cellsPackage, "TestBoundOfALostCellCountsThoughItsTrustIsAwaited"),
	plant("pasts-restore-ignores-losses", "a restored tenant is served below what a cell that has been lost since may have given it").
		caughtBy(cellsPackage, "TestRestoredTenantGoesOnAboveWhatAThirdCellKnowsOfALostOne"),
	plant("cells-returned-asks-nobody", "a replaced cluster that is added again serves the tenants that the later one has sent away").
		caughtBy(cellsPackage, "TestReplacedClusterThatIsAddedAgainAsksWhatHasMoved"),
	plant("cells-returned-unfenced", "a replaced cluster that is added again is believed before it has asked the others").
		caughtBy(cellsPackage, "TestReturnedClusterDeliversNoMoveBeforeItHasAsked"),
	plant("retired-reopened-unwitnessed", "a retired cell reopens by giving up an heir that it merely cannot reach").
		caughtBy(cellsPackage, "TestRetiredCellStaysClosedToAnHeirThatOnlyItHasGivenUp"),
	plant("retired-promise-of-any-date", "a restore does not ask a cell that has had tenants between two retirements").
		caughtBy(cellsPackage, "TestRestoredHeirAsksACellThatWasAddedAgainSinceItsBackup"),
	plant("cell-thief-keeps-its-authority", "an authority that a stolen key has named outlasts the key's revocation").
		caughtBy(cellsPackage, "TestCellsWordOnItsAuthorityYieldsToTheOperators"),
	plant("common-runs-miss-a-doubt", "a namesake that arrives between two IDs in common is vouched for").
		caughtBy(cellsPackage, "TestArrivalBetweenTwoIDsInCommonTakesItsDoubtAlong"),
	plant("cells-removal-outranks-a-link", "a restore does not ask a cell that has been added again since its backup").
		caughtBy(cellsPackage, "TestRestoreAsksARemovedCellThatAnotherIsLinkedTo"),
	plant("cells-returned-covers-restores", "a cluster that has returned is not told the offsets of a cell that was restored meanwhile").
		caughtBy(cellsPackage, "TestReturnedClusterIsToldTheAdvancesOfACellThatWasRestoredMeanwhile"),
	plant("pasts-usual-lead-ignored", "an ID starts at the clock, though its cell has only just failed").
		caughtBy(cellsPackage, "TestIDGoesOnAboveTheUsualLeadOfACellThatHasJustFailed"),
	plant("pasts-restored-below-namesake", "a restore brings back a tenant below what its ID has since had in another cell").
		caughtBy(cellsPackage, "TestRestoredTenantGoesOnAboveWhatItsIDHasSinceHadInAnotherCell"),
	plant("pasts-replaced-untold", "a restore brings back a tenant whose deletion was forgotten, and whose ID another cell has").
		caughtBy(cellsPackage, "TestRestoreBringsBackNoTenantWhoseDeletionWasForgotten"),
	plant("pasts-namesake-replaced", "a restore drops a tenant whose namesake is older").
		caughtBy(cellsPackage, "TestRestoreDropsNoTenantThatHadANamesakeOrWasOnItsWay"),
	plant("common-moved-on-ignored", "a cell vouches for an ID once its namesake has gone to a third").
		caughtBy(cellsPackage, "TestDoubtFollowsANamesakeToAThirdCell"),
	plant("cells-trusted-unasked", "a restore does not wait for a cell that has yet to trust it").
		caughtBy(cellsPackage, "TestRestoreWaitsForACellThatDoesNotTrustItYet"),
	plant("cells-waiver-asks-nobody", "a cell that gives up its half of a move as lost serves on as it was").
		caughtBy(cellsPackage, "TestCellThatGivesUpCommandsAsLostKeepsEachTenantInOneCell"),
	plant("cells-arrival-awaits-clock", "an arrival waits until clocks that were set back have caught up").
		caughtBy(cellsPackage, "TestTenantArrivesThoughBothClocksHaveBeenSetBack"),
	plant("cells-moved-to-itself", "after restores, a cell takes a move to itself for a later one").
		caughtBy(cellsPackage, "TestTenantThatHasMovedIsCreatedAgainAfterBothCellsAreRestored"),
	plant("cells-force-for-slip", "a --force that a distant --above needs skips a silent cell too").
		caughtBy(cellsPackage, "TestForceThatASlipNeedsSkipsNoSilentCell"),
	plant("cells-late-removal", "a late removal of a cell undoes a later link").
		caughtBy(cellsPackage, "TestLateRemovalOfACellUndoesNoLaterLink"),
	plant("common-doubt-stays", "an ID is doubted only toward the cell that had its namesake").
		caughtBy(cellsPackage, "TestDoubtFollowsANamesakeToAThirdCell"),
	plant("common-link-trusted", "cells vouch for each other's IDs before they have compared them").
		caughtBy(cellsPackage, "TestCellsVouchOnlyForIDsThatTheyHaveCompared"),
	plant("common-not-told", "a cell ignores the IDs that the other doubts").
		caughtBy(cellsPackage, "TestCreationThatRacesTheLinkIsDoubtedByBothCells"),
	plant("common-stale-comparison", "a comparison counts though a tenant has been added since it began").
		caughtBy(cellsPackage, "TestForcedCreationIsComparedOnceTheOtherCellAnswers"),
	plant("common-arrival-trusted", "a cell vouches for an arrival that has a namesake in a third").
		caughtBy(cellsPackage, "TestTenantTakesItsDoubtAlongToAThirdCell"),
	plant("namesake-served", "a client takes the values of whichever cell answers first").
		caughtBy(".", "TestIDThatTwoCellsHaveIsServedByNeitherUntilOneDeletesIt"),
	plant("search-ignores-namesake", "a cell that serves an ID counts as lacking it").
		caughtBy(".", "TestIDThatTwoCellsHaveIsServedByNeitherUntilOneDeletesIt"),
	plant("namesake-marked", "a namesake's values raise the client's mark").
		caughtBy(".", "TestIDThatTwoCellsHaveIsServedByNeitherUntilOneDeletesIt"),
	plant("namesake-vouched-for", "a client takes a doubted ID's values while another cell is down").
		caughtBy(".", "TestCellThatIsDownHoldsUpOnlyTheIDsThatItMayHave"),
	plant("cell-authority-is-own", "another cell's authority counts as the cluster's own").
		caughtBy("internal/auth/trust", "TestAnotherCellsAuthorityVouchesOnlyForItsMembersAndOnlyAsACell"),
	plant("cell-speaks-for-another", "a trusted cell's member may speak for any cell").
		caughtBy("internal/api", "TestTrustedCellSpeaksOnlyForItself"),
}
