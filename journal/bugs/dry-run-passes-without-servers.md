# A restore's dry run passed beside witnesses, or with no server

Date: 2027-01-10. Found by the third test of the operator's tools (YC2).

- **How it showed.** `tso restore --dry-run` exited with 0 where the same command was refused: while the old servers ran, or before any had started.
- **Cause.** A dry run repeats the store's checks from its status, and lacked those two.
- **Fix.** It has them. The first fix passed a dry run with `--overrule` unchecked (ZD2). That now fails too, since it overrules nobody, and so
  cannot have the files read.
- **Cost.** Such a dry run waits for 5 s before it fails.
- **Test.** `TestDryRunOfARestoreFailsBesideWitnessesOrWithoutAServer`.
