# Chance gave quiet tenants a home

Date: 2027-01-10. Found while looking for other causes of RV2's kind, in the planner's model of a region.

- **How it showed.** 40,000 tenants had clients in all three zones, which they named truly. At 10,000 requests a second
  the balancer made 123, 71, 37 and 21 moves a second in the first four half minutes. At 3 million it made 25, 15, 10
  and 7.
- **Cause.** Two intervals won by one zone made a home. A quiet tenant has those by chance one time in three. The doubt
  that follows a mistake stays with the old primary, so the next one could make it again.
- **Fix.** A server counts how often a tenant's first win is not repeated. Above 40% it demands eight wins of every
  tenant. The same runs make 0.6, 0.1, 0 and 0 moves a second, and 10.5, 0, 0 and 0.
- **Cost.** Where most tenants have clients everywhere, one with a true home waits for eight intervals with requests.
  Where all have homes, or half do, the figures did not change. So in the second case the other half still move by
  chance.
- **Test.** `TestChanceMovesFewQuietTenantsWithClientsInEveryZone`.
