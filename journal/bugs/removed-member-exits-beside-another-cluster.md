# A removed member exits if most of its old `--peers` have passed to another cluster

Date: 2027-01-07. Found by a sweep of the simulator, with seed 519386701332024.

- **How it shows.** A member had been removed, and was started again. Three of the four addresses in its `--peers` now
  belonged to another cluster. It exited at each start with "not of the same cluster", which the simulator counts as a failure.
- **Cause.** A process that is no member goes by its `--peers` to tell whether it is misconfigured (`noteForeign` in
  `core/store/heartbeat.go`). That list was out of date, as the error says.
- **Fix.** A process that is no member never exits for that reason. Its log and `/readyz` say to check `--peers` and
  `--data`. To wait only once its own cluster has answered would depend on who answers first.
- **Cost.** A newcomer with the disk of another cluster's removed member runs on, unready, where it stopped.
- **Test.** `TestRemovedMemberRunsThoughItsOldPeersAreAnotherClusters`, in `internal/lab/sim`.
