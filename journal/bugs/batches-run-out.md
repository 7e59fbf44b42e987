# Large batches ran out while the store could not save (RE3)

Date: 2027-01-10. Found by the check of clients' records.

- **How it showed.** A zone was down, and one disk hung. A tenant that took a million values a second was unserved from
  10 to 14 s later.
- **Cause.** A ceiling covers 3 s, or 786 million values. The allocator followed real time up to the ceiling less its
  reserve, and so skipped nearly all of them. The reserve was 16 s of the group's rate, or 2 million values if it was idle.
- **Fix.** A group never skips the last sixth of the room that a ceiling brings, which is 131 million values. Its reserve
  is also a minute of its rate, up to 393 million. That helps a busy group that is ahead of real time, and has no other room.
- **Options,** all reasoned and not run.

  | option | why not |
  |---|---|
  | Only a longer reserve. | It misses batches that begin after the disk has hung. |
  | Stop following real time once a raise is overdue. | That is a third of the room. Callers would wait after 1.5 s without a save. |
  | A fixed half second. | A store with syncs of 2 s needs all the room that is left when its ceilings arrive. |
  | Higher ceilings. | Some failovers would jump by more than the 3 s that are promised. |

- **A regression, mended.** With less room to follow real time, a store whose syncs take 1.4 s gave values over 1 s late under
  6 seeds of 100, and under none before. So a server now serves values that lag by up to 0.85 s, and not 0.5 s. It needs less
  margin, since it [retakes values](old-time-from-grants.md) that prove 25 ms early. That gave none of 100 again.
- **Cost.** Callers begin to wait when a raise is 2.35 s late, and not 2.5 s. In a group that takes over 6 million values a
  second, they do so after 1.35 s. It used to be 1 s from 25 million on. No ceiling is higher for a group that follows real time.
- **What no design can fix.** Saved values are finite, so an outage that is long enough uses them up. D19 has the figures.
- **Tests.** `TestTenantThatTakesBatchesIsServedThoughADiskFailsAfterAZoneIsLost`,
  `TestBatchesThatBeginOnlyOnceTheStoreCannotSaveAreServed`.
