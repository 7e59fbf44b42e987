# A member does not start on a disk that has become read-only

Since fixed: the member reads its log, and repairs it at the first save that can be made.

Date: 2027-01-07. Found by an independent tester. **Open.**

- **How it shows.** `tso store` exits with "read-only file system", until the disk can be written again. It counts as
  dead meanwhile, where a member with a full disk would grant leases.
- **Cause.** A member opens its lock file and its log for writing as it starts, and syncs what it has read.
- **Left to try.** It could start as on a full disk. But it must not vouch for a log that it could not sync, so that needs
  more than an open for reading. It has not been tried.
- **Test.** `TestDiskThatHasBecomeReadOnlyCanBeOpened`, in `internal/node/disk`, runs on request, since it takes root.
