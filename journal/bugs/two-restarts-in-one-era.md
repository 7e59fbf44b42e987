# Two restarts took one era, and a member kept another catalog

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** The store had once restarted while its clocks were a day fast. After two more restarts, one with an
  old disk, a member called a tenant unknown that was being served, for good.
- **Cause.** Once eras were ahead of the clock they were counted. Two restarts that knew nothing of each other took one
  term, and Raft took their logs for one.
- **First fix.** Such an era gets a random step, of up to a second or a 256th of its lead. About one pair in a hundred
  still collided after a lead of minutes. So did two restarts at one reading of a clock that had been set back.
- **Fix.** Only under `--trust-clocks` can two restarts share nothing but one old disk. There an era now names two
  members: one proposes it, another seconds it, and each saves it before anybody hears of it. Nobody is elected in an
  era that lacks its second. Two restarts in one era would need both to have forgotten it. That rule and its model have since
  [gone with the flag](../decisions/vacant-seat.md).
- **Cost.** A restart under `--trust-clocks` takes up to two more syncs. The names take 7 bits of a term, so an era has
  room for 131,000 elections, and the era's number in a snapshot has changed.
- **What stays.** If both members' disks go back, even one after the other, only the random step keeps eras apart.
- **Test.** `TestTwoRestartsAtOneReadingOfTheClockTakeDifferentEras`,
  `TestTwoRestartsAfterAShortLeadLeaveNoMemberWithACatalogOfItsOwn`,
  `TestTwoRestartsInOneEraLeaveNoMemberWithACatalogOfItsOwn`, `TestErasFollowTheClockOnceItHasCaughtUp`.
