# A restore did not ask a cell that its backup had as removed

Date: 2027-01-10. Found by an independent check, on real processes.

- **How it showed.** West removed east, took a backup, added east again, and moved a tenant there. West was then restored from that
  backup at new addresses. Both cells served the tenant, though east was up and the operator's machine had a note of the link.
- **Cause.** Notes and servers' files added only the cells that the backup did not know. One that it had as removed was known.
- **Fix.** Either of them now outranks the backup's removal, so the restored cell asks that cell.
- **Cost.** A server that has been down since before a removal makes a restore wait, until an operator removes the cell again.
- **Tests.** `TestBackupFromBeforeTheLinkBringsBackNoTenant`, in `internal/core/cells` and `test/cells`. Each new case failed without the fix.
