# Overlapping advances of one tenant timed out (YR5, RE9)

Date: 2027-01-10. Found by a tester of [the wait for servers' files](advance-was-in-no-file.md), and shown again by the check
of clients' records.

- **How it showed.** One tenant was advanced 30 times a second, and servers' syncs took 30 ms. Advances took 15 s and more.
- **Wrong guess.** That each later advance raised the announcement for which the earlier ones waited.
- **Cause.** An advance was told to retry while another of its tenant was under way. So they went one at a time, and each
  waited for the servers' files by itself. Once that was mended the simulator passed, and real processes did not: an advance
  was also refused as late if another had been accepted since it was sent.
- **Fix.** From cluster version 6, advances of one tenant are accepted together, since their order does not matter. A later one
  leaves the announcement alone. The entry that puts that in use announces one offset for all that have come meanwhile. So
  none waits for more than two saves, and they then share one seal. `spec/offsets.pml` already lets an announcement and an advance's seal come at any time.
- **A trap.** Members log an offset once its record has no announcement, and a restore relies on that line. The entry's result
  now names the tenants that have both.
- **Cost.** A move or deletion of that tenant waits for a gap in the stream of advances, as it did.
- **Tests.** `TestOverlappingAdvancesOfOneTenantDoNotStarveEachOther`, `TestAdvancesThatOverlapShareAnAnnouncement`.
