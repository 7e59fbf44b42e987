# A pause of the store was followed by a chain of dismissals

Date: 2027-01-10. Found by a tester at the system's limits, who saw 265 dismissals among 350 servers after a pause of 2 s.

- **How it showed.** Here, with 100 quiet servers on three cores and six members on one, pauses of 0.15 to 2 s brought up to 28 dismissals each.
  Most said "it keeps stalling". The run with 350 servers was not repeated, so it is not certain that it had the same cause.
- **Cause.** Servers that share hosts all have work at once when the store wakes, and some stall. Only busy servers were excused in a strained
  fleet, and dismissals for sickness had no limit. Each one's deltas went to every server, and made more of them stall.
- **Fix.** A quiet server that falls sick in a strained fleet has 3 s to recover, and dismissals for sickness have
  [a budget](../decisions/one-budget.md). A member also counts no silence that it has yet to read.
- **Cost.** While the median queue is over 20 ms, and for 3 s after, a quiet sick server keeps its groups for 3 s more.
- **Tests.** `TestPauseOfTheWholeStoreDismissesNoServer`, `TestQuietServersThatFallSickBeyondTheBudgetHandTheirGroupsOver` and
  `TestSilenceThatAMemberHasYetToReadDoesNotCount`.
