# A slow path to the store stopped service for good

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** Under the default lease, nobody was ever served once a round trip to the store took 260 ms. Under
  `--lease 3s`, a client was never served if grants took over 1 s.
- **Cause.** A round was forgotten once it was older than its lease, and a primary wanted a lease even for a request
  that a round had confirmed. Servers gave up on such a request after 1 s, and clients after 2 s.
- **Fix.** A round stays open for 3 s. While one round after another is granted, however late, a server serves and calls
  itself ready (`Granting`). A request waits for up to two measured round trips, and a client that is told so waits too.
- **Cost.** None measured. Such a server still logs that its lease has run out.
- **Tests.** `slow_store_test.go` in the simulator.
- **Attacked.** An independent check found that under TLS such a server would stop forwarding after 8 s, because only a
  lease showed that its list of revoked keys was current. Grants that are less than a second late now show that too
  (`TestViewIsCurrentOnAPathSlowerThanTheLeaseButOnlyAsOfItsLastRound`). Still slower paths
  [came later](servers-a-second-away.md).
- **Attacked again.** For leases of 30 ms to 3 s and round trips of up to 2.7 s, that change let no view count as
  current for over 1.1 s after its round began. A long lease alone [could](forwarding-on-late-grants.md).
