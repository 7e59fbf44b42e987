# Clients on many islands starve, because claims are not fair

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** On real processes, each server reached the store but no other server. Each had a client that
  reached only it and the store, and all the clients used the same tenants. The worst wait was 2.8 s with three such
  islands, 12.2 s with four, 19.0 s with five, and the whole 30 s of the cut with eight. Three islands took 10.2 s once,
  with round trips of 300 ms between the members. No answer was wrong.
- **Cause,** from reading the code. `Catalog.claim` takes the first claim of an epoch and drops the rest. Nothing
  favours the claimant that has waited longest. After two successors every claim is urgent, so urgency orders nothing.
- **Fix.** None has been tried. A claim could carry the age of its outage, and the store take the oldest; or the store
  could queue the losers. Each visit takes time, so even a fair order would miss the 10 s with enough islands.
- **Test.** `TestClientsOnManyIslandsAreAllServedInTime`, in the simulator, runs only with `-knownbugs`.
