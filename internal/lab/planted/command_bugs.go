package main

const commandScenarios = "internal/lab/sim/commands"

// commandBugs let a command or a read pass a check that no longer holds.
var commandBugs = []bug{
	plant("review-overtakes-transfer", "a leader judges a command though an earlier one's transfer is under way").
		caughtBy(commandScenarios, "TestCreateOfNewTenantsNeverFollowsADeleteThatIsUnderWay"),
	plant("guards-only-in-review", "the catalog does not repeat the leader's checks for slips").
		caughtBy("internal/core/catalog", "TestGuardsAreRulesOfTheLog"),
	plant("sharers-unchecked", "only the first command of an entry is checked for room").
		caughtBy(commandScenarios, "TestEveryCommandOfAnEntryIsCheckedForRoom"),
	plant("revocations-add-up", "two revocations are checked side by side").
		caughtBy(commandScenarios, "TestRevocationIsCheckedAgainIfAnotherComesBetween"),
	plant("answers-while-withholding", "a restored cell speaks of its tenants before the other cells have answered").
		caughtBy("internal/core/catalog", "TestCatalogThatDoesNotKnowItsTenantsSaysSo"),
	plant("answers-before-arrivals", "a cell lists and bounds its tenants though some have yet to arrive").
		caughtBy("internal/core/catalog", "TestCatalogThatDoesNotKnowItsTenantsSaysSo"),
	plant("newcomer-speaks-first", "a newcomer's status is taken while the members' cluster is being chosen").
		caughtBy("internal/api/admin", "TestStatusWaitsForTheClusterBesideANewcomer"),
}
