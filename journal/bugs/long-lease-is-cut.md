# A long lease does not ride out every stall

Date: 2027-01-06. Found by the review of e69f4ed.

- **How it showed.** Under `--lease 3s`, a primary that stalled for 1.8 s, 4 s after a failover, was replaced.
  Its tenants were served sooner for that, and their order was kept.
- **Cause.** For 10 s after a server has known of a failure, it asks for a lease of 1 s at most (`lease.TroubleCap`).
- **Why no design can ride out every stall.** Until a stall ends, it cannot be told from a death. Take a store that
  bears every silence of under 3 s, and a primary that stalls for 2.5 s, wakes for long enough to renew, and stalls
  again. It serves nobody, and is never replaced, though a standby is in reach. So any design that keeps the 10 s must
  replace a primary for a shorter stall than its lease, if that stall follows other trouble.
- **Why the cut comes after one failure.** That much is a choice. A restart of the store takes about 4 s, and a primary
  that dies under the whole lease costs 3.4 s. Two of a group's three servers may die in turn, which would make 10.8 s.
  A cut after only a restart or a second failure would leave 6.8 s for two deaths, and each of those primaries may first
  be hidden from its clients for a claim's 1.5 s. That leaves nothing for elections, syncs or lost packets.
- **Tests.** `TestLongLeaseOutlastsAStallSoonAfterAFailover` is expected to fail.
  `TestPrimaryThatKeepsStallingWithinItsLongLeaseIsReplacedInTime` acts out the argument.
