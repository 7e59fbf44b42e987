# A tenant that was limited or deleted stopped the others on its connection

Date: 2027-01-09. Found by an independent test of the libraries (CL2).

- **How it showed.** One tenant made 30,000 calls a second through a library. Once it was limited or deleted, a quiet
  tenant of the same client got nothing.
- **Cause.** Every failure was charged to the connection, which the agent then read more slowly. Each call had expired
  by its turn.
- **Fix.** Only wrong frames are charged.
- **Cost.** A caller can take as much of the agent's CPU with refused calls as it always could with served ones.
- **Tests.** `TestOneTenantsFailuresDoNotSlowItsConnection` and
  `TestTenantThatIsLimitedOrDeletedDelaysNoOtherOnItsConnection`.
