# A member that could not reach its own address served no HTTP or gRPC caller

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** Behind some NATs and load balancers, a machine cannot reach the address at which others reach it.
  Such a member kept every call for 5 s and then refused it, where it had earlier redirected.
- **Cause.** The client through which [a member forwards](redirects-to-hidden-servers.md) knew only that address.
- **Fix.** If that client's first call hears nothing, the member replaces it by one that knows every member
  (`node/agent/forwarder.go`).
- **Cost.** Such a member still refuses its callers of the first 5 s, once in each run.
- **Test.** `TestMemberThatCannotReachItsOwnAddressAnswersItsCallers`.
- **Attacked.** By reading only. The new client is bound to the same cluster, so no wrong answer was found. Calls that
  are still waiting on the old client fail when it is closed.
