# A restore never finished while the leader kept changing

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** `TestLargeCatalogIsRestoredWhole` timed out on a busy machine. With a new leader every 5 s, no
  restore finished. Meanwhile the command's lines of progress advised `tso init`.
- **Cause.** Each leader began [the wait of 15 s](second-restore.md) afresh.
- **Fix.** The command says how long ago it first asked, and the leader waits only for the rest. The count is kept for
  each cluster's ID, since an earlier attempt may have succeeded unnoticed in a cluster that has since been lost. The
  lines of progress say why the restore waits.
- **Cost.** A field of `RestoreRequest`. The operator's monotonic clock, like a member's, must not run 5% fast.
- **Test.** `TestRestoreFinishesThoughTheLeaderKeepsChanging`, `TestRestoreSaysWhyItWaitsAndDoesNotAdviseAnInit`.
- **Attacked.** An independent check took the fix out, and the test failed. By reading, the wait is cut short only if
  the same cluster serves, and then loses the restore while the command still runs. The restart in between waits at
  least 3 s, which is as far as that cluster can have run ahead. No test shows this case.
