# One slow disk made the loss of the leader's zone cost 18 s

Date: 2027-01-10. Known as D63, and shown on real processes by the check of clients' records (RE6).

- **How it showed.** One disk took 1.9 s a sync, and the leader's zone was lost. A third of the tenants waited up to 18 s.
- **Cause.** Every step needed that disk: the pre-vote, the vote, the leader's first entry, both steps of the dismissal, and a raise.
  Most also waited for the save before them.
- **Fix.** [Votes are not saved, and the slow member then votes from memory](../decisions/slow-disks.md). It takes two syncs.
- **What is left** is D63: a restart of the store still takes about eight.
- **Cost.** See the decision.
- **Tests.** `TestFailoverIsInTimeThoughItNeedsAnElectionAndOneSlowDisk`, `TestTimestampsStayNearRealTimeThoughAnElectionNeedsOneSlowDisk`,
  those in `internal/lab/sim/leaders/slow_diskless_test.go`, `spec/votes.pml` and `spec/diskless.pml`.
