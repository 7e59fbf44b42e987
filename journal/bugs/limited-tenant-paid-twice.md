# A limited tenant paid twice where UDP was blocked on the way back

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Datagrams from the cluster to a client were dropped, and TCP worked. A tenant that used 60% of its
  `--values` limit soon got nothing at all.
- **Cause.** A client that is answered on a stream sends each request both ways, to notice when UDP returns. The primary
  charged for both. Once the tenant was throttled, the datagram came first and took all the allowance, and its reply was
  lost.
- **Fix.** For 5 s after a tenant was throttled, its requests go only on the stream. After a timeout they go both ways
  again.
- **Cost.** Such a tenant still pays twice until it is throttled, and so pauses now and then. If its stream dies
  silently, it loses one timeout. For a large call the pause [can exceed 10 s](large-call-paid-twice.md).
- **Test.** `TestLimitedTenantIsServedThoughUDPIsBlockedOnlyOnTheWayBack`,
  `TestThrottledTenantReturnsToDatagramsIfItsStreamIsDead`.
