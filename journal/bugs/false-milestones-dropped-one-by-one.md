# Each false milestone cost a client a round trip

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A thief with a server's key added a higher false milestone to each of 1,500 replies. With the
  members 30 ms away, the agent went unserved for 49 s after the thief had gone.
- **Cause.** A client [keeps every milestone](revocation-undid-a-milestone.md), and drops one only when a member says
  that it is not signed. It asked about the next only after that answer.
- **Fix.** For each milestone that it drops, the client asks about two more, from the latest down and then round again.
  The questions double in each round trip, so 1,500 take about eleven, and those that are lost are repeated.
- **What was not done.** A binary search would drop milestones that no member has called false, and a thief can put a
  true one among its own.
- **Cost.** Two datagrams to a member for each false milestone, and not one.
- **Test.** `TestClientDropsManyFalseMilestonesInFewRoundTrips`.
