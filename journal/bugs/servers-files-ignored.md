# A restore and a second init disregarded their own servers' files

Date: 2027-01-09. Found by an independent review of the known issues (J1).

- **How it showed.** A tenant was advanced by an hour after the backup, and the members' disks were lost. A restore with
  `none`, or an init, sent it back 3,580 s, though every server had the offset in its file.
- **Cause.** A server used only the file of the cluster that it had joined.
- **Fix.** A server tells a store without groups what its other files show. The leader refuses an init, and the command
  a restore that falls short, also during its wait. The file now names the last 256 advanced tenants, since the highest
  offset alone hid any lesser advance.
- **Cost.** Up to 5 KB more in the file. Servers that are reused for other databases must be overruled once.
- **Test.** `TestARestoreIsHeldToItsServersFiles`, `TestASecondInitIsHeldToItsServersFiles`,
  `TestAServerThatStartsDuringARestoreCallsItOffUntilItIsOverruled`, and the episode `restore-untold`.
- **Attacked.** An independent test of the fix found three gaps.
  - Servers that never stopped told the new store nothing. Now they do:
    `TestARunningServerTellsTheStoreThatHasTakenItsOwnsAddresses`,
    `TestToOverruleARunningServerAsAWitnessLeavesItsAdvancesInForce`.
  - An `init --overrule` that was refused set the files aside for good. It now does that last, and for ten minutes:
    `TestOnlyAnInitThatCouldSucceedIsToldHowToOverruleFiles`, `TestAnOverrulingOfAServersFilesExpires`.
  - The `init --overrule` of 0.2.0 was told to give `--overrule`. The refusal now names `tso member overrule` too.
