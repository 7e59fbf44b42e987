# A command that began before the upgrade said that its own tenant had existed

Date: 2027-01-08

- **How it showed.** 24 callers each created and deleted a tenant of their own in a loop, while a cluster was rolled
  forward from release 0.1.0, finalized, and at once killed. Two `create --above` were told that their tenants had
  existed already.
- **Cause.** Below version 3 an attempt records nothing of what it found. The first attempt made the tenant at version 2,
  and the retry compared at version 3. A plain creation or deletion had the opposite fault: its old record lists no
  tenant as unchanged, which version 3 read as "all were changed".
- **Fix.** The entry that finalizes notes the IDs of the commands that have begun, and those say that they cannot tell
  (`core/catalog/existence.go`). The list goes when that entry's own record is forgotten.
- **Cost.** Up to 41 KB in snapshots until then. A creation that waits for its offset is known only by its event, so it
  is missed if 500 other commands came between its last attempt and the finalizing entry.
