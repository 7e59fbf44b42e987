# `tso member overrule` missed the member that it named

Date: 2027-01-07. Found by an independent tester.

- **How it showed.** E had replaced A, and D and E lost their disks in a blackout. `tso member overrule E` printed
  "overruled", and no tenant was served, if `--store` was the old list or held all five addresses.
- **Cause.** Only E's own overruling lets it copy a log, and the command succeeded if any member took it. The old list
  did not lead to E. E refused the longer one, because an empty disk remembers no former member, and the call named no
  cluster.
- **Fix.** The members that take the overruling give their cluster's ID and its other members. The command then calls
  those by that ID, and tells only a process that says it is of that cluster. It prints the members that it missed, and
  still succeeds, since some are usually gone for good.
- **Cost.** The command fetches the status, and takes 3 s longer while a member is down.
- **Test.** `TestOverruleReachesAnEmptyMemberThoughTheListNamesAFormerOne`,
  `TestOverruleGoesToAnUnlistedMemberOnlyIfThatIsOfTheSameCluster`.
- **Attacked.** An independent tester found that the command failed if the status came too late, as it did with four
  million tenants, though every member had taken the overruling. It now succeeds, and says whom it told. In JSON, `missed`
  is then null: `TestOverruleSaysThatItWasTakenThoughNoMemberNamesTheOthers`.
