# A fleet that was always strained never followed its clients

Date: 2027-01-10. Found by an independent test of [the settling balancer](../decisions/settling.md).

- **How it showed.** On full cores, 79 tenants of 120 had reached their zone after 32 s, where 0.4.0 took 10.
- **Cause.** A strained fleet started nothing optional, and jitter of 20 ms can keep a fleet strained for good.
- **Fix.** It follows its clients in the rounds that relieve no server. That work ends, since a group that load drives from its
  home stays away for longer each time.
- **Cost.** A fleet whose clients have just moved makes those moves under strain too.
- **Test.** `TestFleetThatIsAlwaysStrainedFollowsItsClients`, which replaces the test of the old rule.
