# A member that restarted followed a wrong jump, or doubted a right one

Date: 2027-01-09. Found by an independent test of the rules for clocks that jump (CA1, CA2).

- **How it showed.** Three of four members' clocks jumped an hour. One of them was down for 5 s, and once it led, every
  tenant was an hour ahead. And members that started with clocks 46 days slow, and were then put right, held timestamps
  still for 10 minutes.
- **Cause.** A member that starts knows no old time. The others told it one only while the jump had a majority, which it
  lacked without that member. Nor did it look at its log, by which the store had long been at the new time.
- **Fix.** Members send the old time while they hear any clock that has jumped. A jump's size counts from the log's
  highest time.
- **Cost.** A few bytes in each heartbeat while a clock is wrong.
- **Tests.** `TestMemberThatRestartsWhileAJumpIsOutvotedDoesNotFollowIt`,
  `TestTimestampsFollowClocksThatStartedMonthsSlowOnceThoseArePutRight`, and the rule `told_early` in `spec/jumps.pml`.
