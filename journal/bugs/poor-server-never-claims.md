# The only server in reach was revoked again and again for its poor link

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One of three servers was 75 ms from the store, or lost 30% of its packets to it. The other two
  reached only the store. Go clients were not served for as long as the cut lasted, and the server was revoked up to 42
  times in 25 s. Under TLS, at 400 ms each way, it could not even forward to primaries that it did reach.
- **Cause.** Members revoked any server whose renewals were far worse than the others', even one that led nothing. Each
  incarnation lasted under a second. A claim needs up to 3.4 s of one incarnation, and a forwarded reply under TLS
  needs a whole round. Besides, a server whose every round took over 0.7 s took that for a lapse, and never claimed.
- **Fix.** A server that leads nothing is spared, and put on trial, so that the balancer still gives it nothing. If it
  claims a group while on trial, it is spared for 10 s more. A server that has stopped, or whose view is stuck, is not
  spared, and nor is a claimant that cannot serve. Rounds that are steadily late no longer count as a lapse.
- **Why only 10 s.** The store cannot see the cut end. If it spared the claimant for good, the groups would stay on a
  poor link for good.
- **Cost.** Claimed groups stay on the poor link for up to 10 s after a cut has ended. While the cut lasts, their
  tenants wait anew after each 10 s of service, for a registration and a claim. The longest waits in the simulator, over
  six seeds: 4.7 s at 75 ms each way, 6.4 s at 150 ms, 8.0 s at 250 ms, and 6.0 s at 30% loss.
- **Later.** At 400 ms each way those steps took a little over 10 s, which has
  [a fix of its own](far-server-taken-for-congested.md).
- **Tests,** in `internal/lab/sim`: `TestOnlyServerInReachServesThoughItsLinkToTheStoreIsTheWorst`,
  `TestFarServerThatLeadsNothingIsNotRevokedAgain`, `TestServerClaimsThoughEveryRoundTakesLongerThanAClaim` and
  `TestServerWithABadLinkKeepsTheGroupsThatItClaimedOnlyForAWhile`.
