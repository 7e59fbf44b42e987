# `Recent` and `Validate` went by marks that were in doubt

Date: 2027-01-10. Found by leads from the test of clients and connectors, and the list of known bugs (KN5).

- **How it showed.** They gave the mark of a tenant that the client had seen go back, and marks from before a restore.
  An idle client, which hears of no revocation, could give a thief's value for the whole age. After a virtual machine's
  clocks had stood still, the value was too old.
- **Cause.** Only the mark's age, and the count of revocations, were checked.
- **Fix.** They ask again if the tenant has gone back, if the client has followed a restore, if no revocation check has
  passed for 7 s, or if the wall clock has been stepped forward since the mark. Steps are noticed when a mark is used,
  by comparing two clocks, so `Next` does no more work.
- **Cost.** Under TLS, `Recent` rides out at most 7 s of an outage. A forward step of the wall clock costs each tenant
  one round trip.
- **What remains.** Between a virtual machine's resumption and the setting of its wall clock, nothing in it shows the
  pause.
- **Tests.** `TestGuardAndSnapshotsHoldAcrossCells`, which had demanded the old mark;
  `TestTimestampFromBeforeARestoreIsNeitherRecentNorSafe`; `TestIdleClientRepeatsNoThiefsValueAfterItsRevocation`;
  `TestAgeOfARecentTimestampCountsSleepAndAPauseThatOnlyTheWallClockShows`.
