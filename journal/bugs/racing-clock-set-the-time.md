# One member whose clock raced set timestamps ahead

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One member of four had clocks that ran 40 times too fast. Timestamps stayed 1.3 to 2.5 s ahead of
  real time. Order was kept.
- **Cause.** A member carries the others' readings forward by its own monotonic clock, and a server took the latest time
  among its grants, so that a frozen member holds nothing back.
- **Fix.** Among three or more grants, a time that is over half a second ahead of all the others is passed over.
- **Cost.** If all but one of those members freeze at once, the server goes by a frozen one until it has read the clocks
  again.
- **Test.** `TestMemberWhoseClockRacesSetsNoTimestampAhead`.

## In a store of three

Date: 2027-01-07. Found by an independent tester, who saw a lead of 1.1 to 1.4 s.

- **Cause.** A round needs only two grants, and the later time was taken. A racing member beside a healthy one looks
  the same as a healthy one beside a member that was paused on the server's own host. So neither the server's clock nor
  the third member's earlier reading can decide.
- **Fix.** Two times that differ by over half a second, beyond the gap between their arrivals, open a *dispute*
  (`core/server/dispute.go`). The server takes
  neither, holds its answers, and begins a round every 5 ms at most. The third member's grant ends the dispute. So does
  a round without the gap, which soon comes even if the third is dead: each heartbeat renews the racing member's
  readings. After 250 ms the server takes the later time, as before, and waits no more until the gap has closed once.
  A dispute only delays answers, so order does not depend on it.
- **Measured** on real processes, with one follower's clocks at 40 times their speed for 12 s:

  | third member | timestamps 1 s ahead or more, before | after | greatest lead, before | after |
  |---|---|---|---|---|
  | up | 312 of 317 | 0 of 551 | 1.77 s | 0.50 s |
  | dead | 137 of 168 | 0 of 167 | 1.80 s | 0.47 s |

- **Cost.** Nothing while the members agree, or in a store of another size. A dispute holds answers for up to 250 ms and
  one round, and makes even an idle server renew more often. In the simulator, with a racing member and a near store,
  the longest call stayed at 2 ms while the third member was up, and rose to between 29 and 84 ms when it was dead. A
  slow clock opens disputes too. With one at a twentieth of its speed and the third member dead, the longest call on
  real processes rose from 0.15 to 0.34 s.
- **Tests.** `TestMemberOfThreeWhoseClockRacesSetsNoTimestampAhead` and `dispute_test.go` in `core/server`, and
  `TestRacingMemberOfThreeSetsNoTimestampAhead` in `lab/sim`.
- **Attacked.** An independent tester found that the first version ignored the paths. So two far members outvoted a
  near one, and timestamps lagged by their distance: `TestTwoFarMembersOfThreeDoNotOutvoteTheNearOnesTime`. With a racing
  member and the third dead or far, the median call rose from under 3 ms to between 18 and 29 ms. The limit runs on the
  server's clock. With that at a fiftieth of its speed, one member dead and one delayed, the longest call rose from 4.1 to 7.2 s.
  A second tester found that allowing for the whole round trip let a racing time through:
  `TestRacingMemberOfThreeSetsNoTimestampAheadThoughASlowPathRecovers`.
- **Open.** With the third member 300 ms away, 3 to 6% of timestamps were still up to 1.6 s ahead.
  If the third member is out of reach and rounds are slow, all the rounds of a dispute can miss the moments
  at which the two agree. With round trips of 20 to 200 ms, up to 40 of 200 simulated calls were 1.0 to 1.3 s ahead;
  before the fix it was up to 197. `TestRacingMemberOfThreeSetsNoTimestampAheadAtAFarServerThoughAnotherIsDead` is
  expected to fail. Taking the earlier time at the limit would set timestamps behind after a freeze, and waiting without
  a limit would stop service. One idea is untried: a member of three could leave the time out of its grants while its
  readings of the others are over half a second old.

What was left of this ended with [the vacant seat](../decisions/vacant-seat.md): no two members are a majority now.
