# A repeated `tso member overrule` set aside the servers' files

Date: 2027-01-09. Found by an independent test of the operator's tools (BO5).

- **How it showed.** A restore left out an advance that three running servers' files showed, and exited 0. The tenant
  went back an hour.
- **Cause.** One request overruled a server as a witness the first time, and set its files aside the second. And a
  server that had joined one empty store told the next only of that one, and not of its other files.
- **Fix.** Files are set aside only by `tso member overrule --files` and `tso init --overrule`. A server tells another
  store of all its files.
- **Cost.** An older `tso` cannot set the files aside. The refusal says so (AR4).
- **Tests.** `TestToOverruleARunningServerAsAWitnessLeavesItsAdvancesInForce`,
  `TestAServerThatStartsDuringARestoreCallsItOffUntilItIsOverruled`,
  `TestARestoreIsHeldToTheFilesOfServersThatHaveJoinedAnotherEmptyStore`.
