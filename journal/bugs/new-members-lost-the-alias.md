# Members that were certified by the guide lost the store's alias

Date: 2027-01-10. Found by the second test of the operator's tools (TO5).

- **How it showed.** Under TLS, callers knew the store by one name. Once every member had been replaced by the guide, no new client could connect.
- **Cause.** `tso cert` used only that run's `--aliases`.
- **Fix.** Without the flag, a renewed member keeps its aliases, and a new one gets those that two others share.
- **A wrong step.** The first fix took the aliases that all members had. One retired member in the register then left none, as the test of the fixes found (VO4).
- **Left.** In a directory that two cells share, a new member gets both cells' aliases (VZ4). The command prints the names that it adds.
- **Cost.** To drop every alias, give the member's own host as `--aliases`.
- **Test.** `TestMembersKeepTheStoresAliasesUnlessToldOtherwise`.
