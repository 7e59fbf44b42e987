# One cut link between two cells' leaders strands tenants in transfer

Date: 2027-01-10. Found by the test of the fixes to cells. It was TC1 in the known issues.

- **How it showed.** Tenants that had just left got only 503 for all 25 s of the cut, and every creation failed. The
  marked test shows the creations.
- **Cause,** by reading. Only a leader calls another cell, and only a leader answers.
- **Fix.** A call that the leader has not answered in 250 ms asks one follower at a time to pass it on. The follower names the caller's authorities, and the leader
  judges those as if it had been called itself.
- **Not chosen.** Followers that always relay would make four calls of each, since every call goes to every member. To remember the detour would need a rule for when
  to forget it.
- **Cost.** While the link is cut, each call takes 0.3 s and a follower's handshakes. A leader that is only slow gets such a call twice, which the protocol allows.
  A leader that reaches no member of the other cell is not helped.
- **Test.** `TestCellsWorkTogetherThoughOneLeaderDoesNotReachTheOther`.
