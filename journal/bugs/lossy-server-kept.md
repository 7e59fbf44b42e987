# A lossy server was now and then replaced late, or given groups again

Date: 2027-01-06. Found by a sweep of seeds.

- **How it showed.** `TestServerWithASlowAndLossyLinkIsReplacedAndGivenNothingUntilItMends` failed under 5 of 150 values
  of `-sim.seed`, with 20% loss. Mostly the server still led groups after 1.5 s. Once it was given groups again.
- **Cause.** Each member judged the server by its own link alone, from a dozen samples, and three of four had to suspect
  it at the same moment. Afterwards, half a second of luck was enough for the balancer to trust the new incarnation.
- **Fix.** A round that loses two grants, and so its majority, counts as missed at every member
  (`core/server/missed.go`). A miss is reported once. A server whose last incarnation was degraded to the end gets
  groups only after 2 s without trouble (`readyForWork` in `core/store/health.go`).
- **Cost.** Such a server gets its load back 1.5 s later. A member may count a miss that was not on its own link.
- **Tests.** `TestServerThatLosesAFifthOfItsPacketsIsReplacedPromptlyUnderManySeeds`, and the scenario, which passed
  under all of those 150 seeds.
