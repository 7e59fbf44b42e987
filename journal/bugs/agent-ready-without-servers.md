# An agent stayed ready while every server was dead

Date: 2027-01-09. Found by an independent test of the agent.

- **How it showed.** The store ran, every call had failed for 20 s, and `/readyz` gave 200.
- **Cause.** The store says `NoPrimary` whether one group or all have none, and the agent took that for one group's
  trouble.
- **Fix.** If a probe ends so while nothing is served, the agent asks for bounds, which need one running server. It is
  not ready if that times out too.
- **Not chosen.** Failing on `NoPrimary` alone. A load balancer would then keep every tenant from an idle agent for the
  sake of the probe's group.
- **Cost.** One more call after such a probe. The agent notices about 9 s after the first failed call.
- **Two holes in that fix,** found by later independent tests. An agent that may not ask for bounds stayed ready (NL5).
  It now fails after a probe that found no primary for 5 s while nothing was served, though one group's trouble looks
  the same to it. And where tenant 1 did not exist, the store's "unknown tenant" counted as service (BL1). It no longer
  does. The probe then tries the last tenant that timed out, and failing that the bounds.
- **A regression of that,** found by an independent test (XK3). If the last tenant to time out was forbidden, its probe
  ended the search and changed nothing, so the agent stayed unready. Such a tenant now counts as an unknown one:
  `TestAgentIsReadyAgainThoughACallForAForbiddenTenantTimedOut`.
- **The last hole** (XK4). A new agent that may not ask for bounds had nothing to go by. A member that hears no server
  now says so with its "unknown tenant": `TestNewLimitedAgentIsNotReadyWhileEveryServerIsDead`. One of 0.2.0 does not.
- **Tests.** `TestAgentIsNotReadyWhileEveryServerIsDead`, `TestLimitedAgentIsNotReadyWhileEveryServerIsDead` and
  `TestUnknownTenantsMakeNoAgentReadyWhileEveryServerIsDead`.
