# While a member was dead, another's slow clock slowed failovers

Date: 2027-01-10. Found by the tests of clocks' rates (J21).

- **How it showed.** One member of four was dead, and another's monotonic clock ran at a hundredth of its rate. A dead primary
  was not replaced in 10 s.
- **Cause.** A dismissal needed that member's suspicion, which it timed by its own clock. Heartbeats and elections
  [already ran by the others' clocks too](clock-rate-left-no-leader.md).
- **Fix.** A member that the rest of a majority outpace twice over seconds their suspicions. A suspicion only starts a failover,
  so order does not rest on it.
- **Cost.** While its clock crawls, one member fewer must find a server silent.
- **Test.** `TestFailoverIsInTimeThoughAMemberIsDeadAndAnothersClockCrawls`, at rates from 0.001 to 100, in a follower and in the
  leader. It had been guessed that a very fast clock stops all saves, and it does not.
