# Clients on many islands starved, because claims were not fair

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** On real processes, each server reached the store but no other server. Each had a client that
  reached only it and the store, and all the clients used the same tenants. The worst wait was 2.8 s with three such
  islands, 12.2 s with four, 19.0 s with five, and the whole 30 s of the cut with eight. No answer was wrong.
- **Cause.** There were three.
  1. A client asked a server outside the group only as a step of its search: for one tenant, once in 3 s at best. That
     was too seldom for the server to claim anything. The group's former servers also took most of those steps.
  2. The catalog takes the first claim of an epoch. A server further from the store always came too late. If it did get
     the group, it lost it again before its first round of renewals had ended.
  3. A server that had led the group for under 100 ms did not forget its outage, and so claimed again at once.
- **Fix.** A server that answers while all of a tenant's own are failing becomes the client's relay at once
  (`core/client/search.go`). The search passes over a former server that has just been asked in vain, and takes the
  others in order. The store's leader keeps a line of claimants for each group, and proposes a claim only in its turn,
  and once the last winner has completed a round (`core/store/claims.go`). A server forgets an outage when it
  answers a request. (To forget it on promotion failed seed 1213, where a handover took the group away at once.)
  No format or rule of the catalog changed, and no claim bears on the order of timestamps.
- **Cost.** A claim can wait 0.4 s behind a claimant that has given up, 2 s behind one whose view is stuck, and 2 s for
  a winner that cannot serve. In the simulator the longest wait is now about 2.5 s on four islands and 5 s on eight.
- **Open.** The turns add up. Each takes four round trips between a server and the store, so eight islands at 400 ms
  miss the 10 s: `TestClientsOnManyFarIslandsAreAllServedInTime`. So can eight at 200 ms, three at 800 ms, or one of
  three at 1.2 s. A client also tries only two servers a second, and took 7 to 9 s among sixteen islands. One group
  has one issuer at a time, so only forwarding through the store's members could serve any number of islands. That has
  not been tried.
- **Tests.** `TestClientsOnManyIslandsAreAllServedInTime`, `TestClientsFindTheirIslandsAmongManyServers` and
  `TestIslandThatIsFarFromTheStoreGetsItsTurn`, in the simulator; and
  `TestClaimantThatCannotTakeItsTurnHoldsUpTheNextOnlyForAWhile`.
- **Attacked.** An independent tester put one island of three 800 ms from the store. Its caller waited up to 19 s. Its
  server was [revoked at every turn](far-servers-revoked-in-turn.md), for the time that the next seal took to reach
  it. And a claimant lost its turn while it paused to give a new primary a chance. Now the line's limits grow with the
  claimant's distance, so a far one that has given up holds up the next for up to 1 s more. That caller waits 6 to 8 s:
  `TestClientsOnAFewFarIslandsAreAllServedInTime`.
- **Tried in vain.** To end a far winner's turn after 1.25 or 1.5 round trips, and not 2, helped some cases and hurt
  others. One island at 1.2 s can fail to claim at all, because the near ones pass the group on so often that its
  client's route is always later than its server's view. To park such requests for a round trip still left waits of 9.3
  s or more.
