# One slow wall clock held back a bare majority

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One member of four and half of the servers were off, and one member's clock was a day behind.
  Timestamps stood still. A backup took that clock's time, so its restore put every tenant a day ahead, and a restore
  of another backup then sent them back.
- **Cause.** While the servers cannot vote, the store went by the slowest clock that it heard.
- **Fix.** An even store then takes the middle clock that it hears. It takes half of all its members to move that ahead, so no
  minority of clocks can, as before. A restore also
  [reports any such lead](second-restore-after-wrong-clocks.md), so that a second one starts above it.
- **Cost.** With a bare majority up, half of an even store's clocks can drag timestamps ahead. It took a majority.
- **What no design can fix.** Two members of three cannot tell one slow clock from one fast one, and three of five cannot
  tell it from two fast ones, which are a minority. Falling behind ends with the fault, and being dragged ahead does not.
- **Test.** `TestBareMajorityOfAnEvenStoreOutvotesOneWrongClock`. `TestTwoMembersOfThreeKeepRealTimeThoughOneClockIsSlow`
  is expected to fail.

What was left of this ended with [the vacant seat](../decisions/vacant-seat.md): no two members are a majority now.
