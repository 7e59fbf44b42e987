# A tenant over its limit starved its neighbours at an agent

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One tenant asked 600 times a second under a limit of 100. Another, on the same gRPC channel to the
  agent, waited 22 s and more.
- **Cause.** The agent keeps a request for 5 s through a tenant's limit, and a stream or a connection has 1,024 places
  for all tenants.
- **Fix.** While over 512 requests wait, the agent refuses at once a tenant whose calls are being throttled, as a server
  does.
- **Cost.** Such a tenant sees retryable refusals sooner. Each call of the Go client looks up one value in its context.
- **Test.** `TestTenantOverItsLimitDoesNotFillAnAgentsStream`.
- **Attacked.** An independent tester did the same with a suspended tenant, and its neighbour waited 16 s. The rule now
  covers a tenant that has long been stalled: `TestTenantThatHasLongBeenSuspendedIsHeldBack`.
  Another found that a store member, which keeps its callers' requests in the same way, lacked the rule. It now has it:
  `TestTenantOverItsLimitDoesNotFillAMembersStream`.
