# `--manage` had its own idea of the cluster

Date: 2027-01-10. Found by the test of clients and connectors (CN1, CN2), and by those of adoption and the field.

- **How it showed.** After the store's members were replaced and another cluster took their addresses, an advance and a
  delete got 200, and changed that cluster's tenants. After a restore at new addresses, every call got 503 for good. The
  same agent served its own cluster's timestamps throughout.
- **Cause.** The operator's client was made from the flags' addresses, at the first call, and took an ID from the Go
  client only after a restore.
- **Fix.** It is made from the Go client's cluster and members, and again whenever either changes. A call that gets 503
  has the Go client look for its cluster. See [the decision](../decisions/agent-knows-one-cluster.md).
- **Cost.** An agent that has never heard its store keeps a call for 25 s, where refused connections ended it after 3 s.
- **Tests.** `TestAgentManagesItsOwnClusterAfterAnotherHasTakenItsAddresses`,
  `TestAgentManagesAClusterThatWasRestoredAtNewAddresses`.
