# A lease too short for the network hid a lossy primary

Date: 2027-01-06. Found by a sweep of the simulator: seeds 934543807763917, at 560f3b10; 114444954841719, at db6bd437;
371758438218546, at 03206519; and 382717866615395, at f59a0949.

- **How it showed.** The lease was fixed at 30 ms, and every link delayed messages by up to 25 ms. A primary's link also
  lost 38 to 49% of its packets. It held a lease only now and then, for a moment, and was never replaced. Calls missed
  the 10 s.
- **Cause.** The store finds a bad link by comparing servers' shares of bad renewals, and a late grant makes a renewal
  bad. The best server's share was 40 to 80%, so even 100% was not clearly worse. No standby claimed the group, since
  the primary answered forwarded requests, if only to say that it had no lease.
- **Fix.** Under a fixed lease below 250 ms, while even the best server has over a tenth of bad renewals, a member also
  compares time. It suspects a server that could not serve while others could for 250 ms, unless it is busier than they
  are. See `aloneWithoutLease` in `core/store/health.go`. The default, adaptive lease is judged as before.
- **What it gains.** These are the longest waits of a caller in ten runs, with that lease and network:

  | The primary loses | Before | After | It is replaced after |
  |---|---|---|---|
  | 25% | 1.2 s | 1.2 s | over 10 s |
  | 35% | 2.3 s | 2.2 s | 0.4 to 8.1 s |
  | 45% | 10 s | 0.9 s | 0.4 to 1 s |
  | 55% | 4.6 s | 0.5 s | 0.3 to 0.5 s |

- **Cost.** With such a lease and network, a primary is replaced after a shorter spell of bad luck.
- **Tests.** `TestLossyPrimaryIsReplacedThoughTheLeaseIsTooShortForEveryServer`, and
  `TestLeaseThatIsTooShortForEveryServerCausesNoFailover` for the other side.

## Two more ways

**A moment with a lease began the 250 ms anew,** so members seldom suspected the primary at once, and a patient one, which
waits 2 s, hardly ever did. Seed 32373979284935, at d99998a0, missed the 10 s. Now a moment of readiness makes up for only
six times its length. At a loss of 35%, the slowest of 48 replacements took 2.7 s, where it took over 9 s. The cost is that
a server which is ready for under a sixth as long as the others are is replaced in the end. Test:
`TestPrimaryThatHoldsAShortLeaseOnlyForMomentsIsReplaced`.

**A server outside a group never claimed it.** With such a lease every server counts as congested, and waits 3 s before it
claims. One outside the group claimed only for a request that had waited so long, and it keeps a request for 1 s. Seed
282341462212549, at 892322db, missed the 10 s. Now the primary's silence must last the 3 s, and the request need wait only
as long as without congestion. The cost, under any lease, is that such a server can claim from an overloaded primary that
answers it nothing for over 3 s, as a standby can. Test:
`TestServerOutsideAGroupClaimsItThoughTheLeaseIsTooShortForEveryServer`.
