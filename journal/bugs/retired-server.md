# Plain callers followed a retired server's address to another cluster

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A server was retired, and another cluster's server got its address. The Python example, and a
  client that kept every rule of the datagram protocol, went an hour back.
- **Cause.** No rule told a client to name its cluster, and HTTP and `Oracle/Reserve` had no way to.
- **Fix.** The protocol has that rule. HTTP and `Reserve` give the cluster's ID with each answer, and take it in a
  request or in a header that a load balancer can set. A member's redirect carries it. The Python examples and HAProxy's
  use it.
- **Cost.** Such a caller must be made anew after a restore. A caller that names no cluster is
  [not protected](stale-address.md#what-remains-without-an-id).
- **Tests.** `TestCallersThatKnewARetiredServerStayInTheirCluster`,
  `TestPlainCallsThatNameTheirClusterAreRefusedByAnother`, `TestHAProxyThatIsGivenTheIDUsesNoOtherClustersServer`.
