# One member whose clock raced set timestamps ahead

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One member of four had clocks that ran 40 times too fast. Timestamps stayed 1.3 to 2.5 s ahead of
  real time. Order was kept.
- **Cause.** A member carries the others' readings forward by its own monotonic clock, and a server took the latest time
  among its grants, so that a frozen member holds nothing back.
- **Fix.** Among three or more grants, a time that is over half a second ahead of all the others is passed over.
- **Cost.** If all but one of those members freeze at once, the server goes by a frozen one until it has read the clocks
  again. In a store of three a round needs only two grants, and the later time is still taken, as nothing tells a racing
  clock from a frozen one.
- **Test.** `TestMemberWhoseClockRacesSetsNoTimestampAhead`.
- **Open.** An independent tester saw a lead of 1.1 to 1.4 s in a store of three.
  `TestMemberOfThreeWhoseClockRacesSetsNoTimestampAhead` is expected to fail. Counting the third member's earlier reading
  would set timestamps behind when a server and a member share a paused host. Waiting for its grant has not been tried.
