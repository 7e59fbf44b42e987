# Jitter alone moved tenants

Date: 2027-01-10. Found by the review of release 0.4.0 (RV2).

- **How it showed.** In the simulator, with 60 equally far servers, jitter brought 1,620 moves in the first minute.
  Twelve real servers with 20 ms of jitter made 316 in about 25 s. Twenty on shared VMs made over 100 a second, nearly
  all for a zone.
- **Cause.** A client compared each server's quickest reply with the quickest of all, which is lower by chance. A server
  believed any such guess if its rounds took 0.3 ms, which needs no distance between zones.
- **Fix.** Package `distance` takes a peer for far only if chance could hardly explain it. Clients use it on servers,
  and servers on members. See [the decision](../decisions/settling.md#finding-a-zone).
- **Cost.** A client keeps 70 bytes more for each server, and needs more calls to find its zone amid noise. A client of
  0.4.0 whose noise is all on its own side is still believed.
- **Tests.** `TestJitterAloneMovesNoTenant` in the simulator, and `TestJitterAloneMovesNoTenantBetweenZones` on real
  processes, which now makes no such move. Under seeds that divide by five the simulator tells clients their zones, and
  the first then fails, rightly. `TestTenantsFollowTheirClientsThoughJitterExceedsTheDistance` holds the other side.
