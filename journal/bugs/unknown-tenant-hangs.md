# A call for an unknown tenant hangs while the store cannot save

Date: 2027-01-10. Found by the check of clients' records. **Open:** it is RE11 in the known issues. Worse bugs took the
time.

- **How it showed.** A zone was down, and a disk hung 5 s later. Such calls waited until the disk was mended. The
  simulator also showed it with the balancer paused, if nobody else called. That case was not traced, nor tried on real
  processes.
- **Cause,** by reading. `affectedBy` makes the read wait for the balancer's entry, which cannot be committed.
- **A possible fix,** not made. Let such reads pass entries that create no tenant.
- **Test,** marked as expected to fail. `TestTenantIsCalledUnknownThoughADiskFailsAfterAZoneIsLost`.
