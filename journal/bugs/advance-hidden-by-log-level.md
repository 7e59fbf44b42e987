# `--log-level warn` hid the advances that a restore must be told of

Date: 2027-01-07. Found by an independent tester.

- **How it showed.** The members ran with `--log-level warn`. After a backup, a tenant was advanced by an hour, and every
  disk was lost. No log mentioned the advance, so the guide led to `--advanced-to none`, and the tenant went back.
- **Cause.** "An advance took effect" was logged at the level `INFO`.
- **Fix.** That line and "restored from a backup" have a new level, `NOTICE`, which lies above `ERROR`.
- **Cost.** A program that parses the logs meets a new name for a level.
- **Test.** `TestAdvanceIsLoggedAtEveryLogLevel` and `TestMemberLogsAnAdvanceThatItMissed`.
