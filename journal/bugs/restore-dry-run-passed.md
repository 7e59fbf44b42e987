# A restore's dry run passed where the restore was refused

Date: 2027-01-10. Found by the test of the operator's tools (OT7).

- **How it showed.** At a cluster with groups, `--dry-run` said "would have restored".
- **Cause.** Any cluster with groups was taken for a repeat, which only the store then checks, and a dry run never asks it.
- **Fix.** A dry run reads that cluster's backup, and fails unless it came from this file with these advances.
- **The same elsewhere.** The store's new wait for [unread files](../decisions/unread-evidence.md) was likewise missing from a dry run, as the test of
  the fixes found (VO2). A dry run now reads that list in the status.
- **Cost.** One backup.
- **Test.** `TestADryRunAgreesWithTheRestoreAtAClusterThatHasGroups`, `TestADryRunFailsWhileAServersFilesAreUnread`.
