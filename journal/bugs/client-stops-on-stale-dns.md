# A client under TLS stops while DNS lacks the members' new IPs

Date: 2027-01-09. Found by `TestRollingRestartOfTheStoreWithNewIPsCausesNoFailover` on busy cores (J50).

- **How it showed.** With 12 copies of the test on 4 cores, 4 failed. A call waited 10 s for its revocation check.
- **Cause.** The test moves every member, and keeps DNS stale until its last calls have returned. Members and servers
  hear each other's new IPs, but a client has only DNS. Once the third member has moved, no two can vouch for its ticket,
  and their last word lasts 7 s. On idle cores the test ends sooner than that.
- **Fix.** A client asks the last process that answered it for the IP of one that is silent, in the new mode *resolve*.
  The answer joins the addresses from DNS, and the client uses whichever answers. That also reaches a new server
  [while DNS is down](dns-outage.md) (J27). Certificates are checked as before, and two members must still vouch.
- **Not chosen.** Servers could relay the checks, but that would not mend J27, nor fetch a ticket. A longer life for a
  check would give a thief that much longer. To prefer the cluster's IP to DNS's would break clients behind NAT.
- **Cost.** A client that is being answered sends one more request a second for each silent name, and for every member
  if that name is a member's. A process of 0.2.0 refuses it. Clusters that advertise IPs see no change.
- **Tests.** `TestLateAClientIsServedThoughDNSLacksMostMembersNewIPs`,
  `TestClientOfStreamsIsServedThoughDNSLacksMostMembersNewIPs`, `TestLateAClientReachesANewServerWhileDNSIsDown`.
