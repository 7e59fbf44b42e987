# A delete in a store without groups gave a false bound, or undid `init` or `restore`

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A store that awaited a restore confirmed `tso tenant delete`, with a bound 3,594 s below one of the
  tenant's timestamps, and the restore brought the tenant back. A delete that arrived late removed a tenant that `init`
  or `restore` had made since.
- **Cause.** Deleting a tenant that does not exist succeeds, and an empty store has none. `init` and `restore` name no
  tenant, so they superseded no earlier command.
- **Fix.** A store without groups refuses a delete. `init` and `restore` supersede every command that was sent before
  them.
- **Cost.** A command that is under way while `init` is repeated is sent once more.
- **Test.** `TestStoreThatAwaitsARestoreGivesNoBoundThatIsTooLow`, `TestLateDeleteUndoesNoInitOrRestore`.
- **Attacked.** An independent check read the fix, and found no hole. The test of a late delete fails without it.
