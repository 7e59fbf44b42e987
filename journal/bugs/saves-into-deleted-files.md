# Members confirmed commands into deleted files

Date: 2027-01-09. Found by an independent test that tried faults from other systems' public reports (FD1).

- **How it showed.** Each member's directory was deleted in turn, while `tso status` said "All is well". Commands still
  exited 0. An orderly restart of the store then lost them, with the whole catalog.
- **Cause.** A write and a sync succeed on an open file, whatever has become of its name or its earlier contents. The
  lock was on a file that could be deleted too.
- **Fix.** Before and after each save, and four times a second, the disk checks that it has the lock, that the log's
  name leads to its file, and that the file is as it left it. If not, it locks the directory again, keeps any log that
  it finds there, and [writes its own from memory](../decisions/log-from-memory.md). The directory itself is locked too.
  The tickets' secrets are written again, and the status names the member. A second damaged log no longer takes the
  place of the first.
- **Cost.** About twenty quick system calls for each save, and 4 MiB a second read from the kernel's cache. A heartbeat
  has a new field at cluster version 4.
- **What stays.** Another program's write to the middle of the file can leave its time as the member's own write set it.
  The checksums find that within a second for each 4 MiB of the file. Until then it is one damaged disk.
- **Test.** `TestCommandsOutlastARestartThoughEveryLogWasLostWhileItsMemberRan`,
  `TestEveryStatusNamesAMemberThatHasLostItsLog`, `TestMemberThatRunsAlonePutsItsFilesBack` and
  `TestASaveCountsOnlyIfANewProcessWouldReadItBack`. The outside check has the episode `files-lost`.
