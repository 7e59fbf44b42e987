# Servers stayed with a second store for a second after a cut had healed

Date: 2027-01-06. Found by the review of e69f4ed.

- **How it showed.** The review found that `TestServersThatHaveLeftASecondStoreAreNotWonBack` had been given a second
  more. With its limit of 500 ms put back, it failed whenever the cut healed at the wrong moment. Until such a server
  leaves, it answers for the second store, and its clients can get duplicates.
- **Cause.** The server knows only the old members, so it must wait until a real one writes to it. Each did so once a
  second, and members that started together did so together.
- **Fix.** The leader writes to silent servers every 200 ms. The second store itself is a
  [known issue](../decisions/witnesses.md); this only ends it sooner.
- **Cost.** Five more datagrams a second from the leader to each silent server.
- **Test.** That test, which now heals the cut at four moments. Without the fix, one of them fails under each of four
  seeds.
