package main

const (
	replicaTests = "internal/core/store/replica"
	wholeList    = "TestCommandTakesItsOwnWholeListOrNone"
)

// workBugs break the rules for slow work that is done outside a process's events, or in parts.
var workBugs = []bug{
	plant("campaigns-behind", "a member campaigns before it has applied what it knows to be committed").
		caughtBy(simulator+"leaders", "TestMemberThatLagsItsCommitsDoesNotCampaign"),
	plant("snapshot-overtakes-backlog", "a member takes a snapshot while earlier entries wait to be applied").
		caughtBy(replicaTests, "TestSnapshotDoesNotOvertakeABacklog"),
	plant("stale-job", "a job's catalog replaces a later one").
		caughtBy(replicaTests, "TestJobIsDiscardedIfItsCatalogHasBeenReplaced"),
	plant("stuck-job-leads", "a leader stays though only it cannot apply an entry").
		caughtBy(simulator+"leaders", "TestLeaderWhoseJobIsStuckIsReplacedAsQuicklyAsASilentOne"),
	plant("lists-mixed", "a part extends, and a command takes, another command's list").
		caughtBy("internal/core/catalog", wholeList),
	plant("half-a-list", "a command takes effect though only some of its list has come").
		caughtBy("internal/core/catalog", wholeList),
	plant("stale-owners", "a server takes owners that were prepared from another table").
		caughtBy("internal/core/view", "TestViewTakesPreparedOwnersOnlyIfTheyComeFromItsOwn"),
}
