# A busy agent stayed ready while the whole store was down

Date: 2027-01-09. Found by an independent test of the agent (CL8).

- **How it showed.** Every call had failed for 20 s, and `/readyz` gave 200.
- **Cause.** The agent took every reason that a server gave, `NoLease` too, for one tenant's trouble. Conversely, one
  tenant's timeout with no reason made it unready while it served the rest.
- **Fix.** A timeout makes the agent unready if it has served nothing for 2.5 s, unless the reason concerns one tenant
  or group. A failure brings a probe only if nothing is served in the next second.
- **Cost.** An agent that has only frames notices an outage a second later. Each served call reads the clock once more.
- **Tests.** `TestAgentIsNotReadyWhileItsServersRunWithoutAStore` and
  `TestOnlyAFailureThatAllTenantsShareMakesTheAgentUnready`.
