# The status names no copy while the store waits on three old ones

Date: 2027-01-10. Found by [the check of recovery](../decisions/recovery-check.md). **Open:** it is KN14 in the known issues.

- **How it showed.** Three old copies of data directories stood beside a fresh one. The store waited, and `tso status` did not
  say why.
- **Cause.** The status comes from the member that knows most, which is the fresh one. Only the others doubt their disks.
- **A possible fix,** not made. Let the status give every member's reason to wait.
- **Test,** marked as expected to fail. `TestStatusNamesThreeOldCopiesBesideAFreshOne`.
