# The libraries said "do not retry" during a restore

Date: 2027-01-10. Found by the test of clients and connectors (CN6).

- **How it showed.** While a restore ran at the same addresses, calls failed as `wrong_cluster`, which is final. The
  same client was then served.
- **Cause.** The agent made `ErrWrongCluster` final, though that only says who answers at the moment.
- **Fix.** It gives `timed_out`, unless it has `--cluster` and so follows no restore.
- **Cost.** A library no longer sees that a stranger has the addresses. The agent's log and `/readyz` say so.
- **Tests.** `TestLibraryIsToldToRetryWhileItsClusterAwaitsARestore`.
