# Servers that were all far from the store were revoked in turn

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** All three servers had round trips of 1.8 or 2.4 s to the store, and nothing failed. The store kept
  revoking them as "far worse than the others", at worst one every 3 to 4 s. In four runs of eight, on a very busy
  machine, a tenant went unserved for 14 to 30 s. In the simulator, one server's restart caused 20 failovers in 70 s at
  a round trip of only 900 ms.
- **Cause.** There were three, and each fed the others.
  1. Every grant of a far server is late, so all its renewals count as bad. But a new incarnation had none yet. It
     seemed the best server, and the rest were revoked for being worse. Their new incarnations then did the same to it.
  2. A server's view counted as stuck after a fixed time, which was less than the round trip.
  3. A standby gave a successor 400 ms to serve, and then claimed its group. A far successor needs a round trip or more.
- **Fix.** An incarnation is no measure for the others until it has completed a round, and then starts level with the
  best (`core/store/health.go`). Each member times a server's rounds, and allows its view that much longer (`serverPath`
  in `core/store/distance.go`). A successor that answers the standby gets three of the standby's round trips to the
  store (`core/server/claim.go`). And the balancer gives nothing to a server that is over 2 s away, since the handover
  alone would take about 10 s. No format changed, and none of these rules bears on the order of timestamps.
- **Cost.** A far server whose view is really stuck, or that answers and never serves, is replaced one to three round
  trips later. Servers that are all over 2 s away are balanced, and get new standbys, only by `tso rebalance`. A claim
  against a far primary now waits for that primary to confirm the seal, where it used to have it revoked. That is
  quicker up to round trips of about 1 s. But two [islands](unfair-claims.md) at 1.2 s waited 9 s, and now wait just
  over 10 s.
- **Test.** `TestServersThatAreAllFarFromTheStoreAreNotRevokedInTurn` and `TestRestartOfOneFarServerCostsOneFailover`,
  in `./internal/lab/sim`.
- **Still open.** An operator's handover or move keeps a tenant waiting for over four round trips. The requests that
  await their round when the seal comes lose one. The seal takes a round to confirm, that news and the promotion take
  another, and the new primary needs a round of its own. So it misses the 10 s beyond about 2.2 s:
  `TestOperatorsHandoverBetweenVeryFarServersIsInTime` is expected to fail. Left to try: answer the requests whose
  values were taken before the seal. That changes a rule of safety, and so needs a model.
