# A member that missed an advance never logged it

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** [The guide to a restore](../../docs/recovery.md#what-a-restore-assumes) takes `--advanced-to` from the
  members' logs. One member was restarting during an advance. Only its log was left, the operator said `none`, and the
  tenant went back an hour.
- **Cause.** A member logged an advance as it applied the entry. One that catches up from another's log or snapshot
  applies no entries.
- **Fix.** Whenever a member loads a catalog, it logs the furthest advance that its former catalog lacked.
- **Cost.** A member that starts logs one such line if any tenant was ever advanced, since it may have crashed before it
  logged the last. The line may be about an advance from before the backup. To restore beyond it is safe, but needless.
- **Test.** `TestMemberLogsAnAdvanceThatItMissed`.
