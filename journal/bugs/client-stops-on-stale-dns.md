# A client under TLS stops while DNS lacks the members' new IPs

Date: 2027-01-09. Found by `TestRollingRestartOfTheStoreWithNewIPsCausesNoFailover` on busy cores. It is open (J50).

- **How it showed.** With 12 copies of the test on 4 cores, 4 failed. A call waited 10 s for its revocation check.
- **Cause.** The test moves every member, and keeps DNS stale until its last calls have returned. Members and servers
  hear each other's new IPs, but a client has only DNS. Once the third member has moved, no two can vouch for its ticket,
  and their last word lasts 7 s. On idle cores the test ends sooner than that.
- **A fix** needs servers to pass on the members' IPs, or to relay the checks. Both change the protocol. A longer life
  for a check would give a thief that much longer.
- **Test.** `TestLateAClientIsServedThoughDNSLacksMostMembersNewIPs` fails.
