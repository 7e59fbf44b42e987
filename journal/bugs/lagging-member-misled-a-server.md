# One lagging member led a server into a stranger's cluster

Date: 2027-01-10. Found by the test of the operator's tools (OT8).

- **How it showed.** An unrelated cluster had taken the addresses of a server's own. One of its members had been cut off
  since before its init. The server joined, and gave a tenant a value an hour below its last.
- **Cause.** A server may join a cluster that has no tenants yet, and that member's catalog had none. The server dropped
  the other members' answers, and never looked again. The same answer hid that a cluster was a replaced sibling, which
  the test had suspected, and a unit test confirmed.
- **Fix.** A member with no groups says that it is unsure, and answers again once a read has found it current. A server
  whose files could stand against the cluster goes by no unsure answer, nor by a server's. It also remembers which
  clusters are known to have tenants, since a member of release 0.4.0 never says that it is unsure. A file that cannot
  be read stands for a cluster that had tenants.
- **Cost.** Such a server joins an empty store one round trip later, and only once that has a majority.
- **Tests.** `TestLaggingMemberLeadsNoServerIntoAClusterThatItWouldRefuse`,
  `TestServerJoinsNoClusterThatItCannotTellFromOneThatItWouldRefuse`, and `spec/choice.pml`.
