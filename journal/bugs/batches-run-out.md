# Large batches run out while the store cannot save

Date: 2027-01-10. Found by the check of clients' records. **Open:** it is RE3 in the known issues. Worse bugs took the
time.

- **How it showed.** A zone was down, and one disk hung. A tenant that took a million values a second was unserved from
  10 to 14 s later.
- **Cause,** by reading. The allocator follows real time up to the ceiling less its reserve, and so skips most saved
  values.
- **A possible fix,** not made. Stop following real time once a raise is overdue.
- **Test,** marked as expected to fail. `TestTenantThatTakesBatchesIsServedThoughADiskFailsAfterAZoneIsLost`.
