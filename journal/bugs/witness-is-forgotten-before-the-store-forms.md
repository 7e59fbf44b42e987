# A restore did not wait for the files of servers that were heard before the store formed

Date: 2027-01-10. Found by the third test of the operator's tools (YC1). It is a hole in the wait for [unread files](../../spec/unread.pml).

- **How it showed.** The servers outlived the members' disks. The operator stopped them as the guide says, and started others elsewhere.
  A restore with `--advanced-to none`, or an init, then sent an advanced tenant back an hour, though the stopped servers' files were whole.
- **Cause.** A member noted a witness as a server with files only once it had a cluster's ID. But a store does not form while it hears one.
- **Fix.** That condition is gone.
- **Cost.** An operator who stops the old servers for good must start them once, or run `tso member overrule --files`. The refusal says so.
- **Test.** `TestStoreAwaitsTheFilesOfServersThatStoppedBeforeItFormed`.
- **What the test of the fix found** (ZD1). Each member kept such a witness only in its own memory, and only the leader's counted. A member that
  started late, or restarts in turn, lost the guard. Members now tell each other of servers that the catalog lacks:
  `TestStoreAwaitsTheFilesOfWitnessesThoughItsMembersRestartInTurn`. If all members stop together, the new store has heard of no such server,
  just as if it had first started then. That is R9, and the guide says so. An entry for each witness would outlast that too, and was not built.
