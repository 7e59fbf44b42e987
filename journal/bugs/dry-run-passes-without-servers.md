# A restore's dry run passed beside witnesses, or with no server

Date: 2027-01-10. Found by the third test of the operator's tools (YC2).

- **How it showed.** `tso restore --dry-run` exited with 0 where the same command was refused: while the old servers ran, or before any had started.
- **Cause.** A dry run repeats the store's checks from its status, and lacked those two.
- **Fix.** It has them. With `--overrule` it cannot judge the files of servers that have yet to join, and the restore still may be refused for those.
- **Cost.** Such a dry run waits for 5 s before it fails.
- **Test.** `TestDryRunOfARestoreFailsBesideWitnessesOrWithoutAServer`.
