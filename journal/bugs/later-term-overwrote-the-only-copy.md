# A log or a backup of a later term overwrote the only copy of a command

Date: 2027-01-09. Found by independent tests of the store and of the operator's tools, at e7d5cee1 (ST5, OP7, OP7b).

- **How it showed.** Three members started from old disks, and the servers halted them. The fourth was started, as the
  guide says, and within seconds its log had lost 50 confirmed tenants and an advance. A backup of such a store replaced
  the file that had the advance, and a restore sent the tenant back 3,562 s. `tso backup ca.key` replaced the key.
- **Cause.** Logs and backups were compared by term and revision. A restart has the latest term on any history.
- **Fix.** [One comparison of histories](../decisions/histories.md). A member keeps a log that has a command which the
  other lacks, and halts the store with its own mark. Once overruled, or if the store serves and no advance is lost, it
  sets the log aside. `Save` refuses such a backup, and any other file. Both keep a copy where they cannot tell.
- **Attacked.** An independent test restarted all members of a store that one member's log had halted, and it served for
  0.2 s (AS3). That member objected only once it was sent a log. It now asks for the log of any later era while it waits:
  `TestStoreThatAMembersLogHasHaltedServesNothingWhenAllStartAgain`. A log that takes longer to cross than the members
  listen for witnesses is still too late, as a late server is (R84).
- **Cost.** After two old disks, a returning member can stop the store until an operator decides. Kept copies take room
  until somebody deletes them. A backup that holds a command which never committed needs another name for the next.
- **Test.** `TestHaltedStoreOverwritesNoLogThatHasTheLostCommand`, `TestOverruledMemberKeepsACopyOfItsLog`,
  `TestLongerBackupOfALaterTermMayLackACommand`, `TestSaveHarmsNoOtherFile`; the episode `old-store-one-disk`.
