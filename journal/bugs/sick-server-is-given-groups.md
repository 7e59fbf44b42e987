# A drain or a restore gave groups to a sick server

Date: 2027-01-10. Found by the test of servers and members (CO5), and that from other systems' reports (FE9).

- **How it showed.** A server that the status had called sick for 50 s was handed nine groups by a drain, and was
  dismissed at once. A restore gave it groups too. So did a failover or a stop, if both of a group's standbys were sick.
- **Cause.** Only entries that end a primary's life carried the list of degraded servers. `drainSuccessor` and `layOut`
  chose without it. And the list only ranked a group's members: it never let in a server from outside.
- **Fix.** `MayChooseServers` says in one place which entries can choose a primary, and the leader tells each of them. At
  cluster version 6 it also lists the sick servers, and every choice asks `fit`: see
  [the decision](../decisions/sick-and-resting-servers.md). At version 5 a drain prefers the standby that is well.
- **Cost.** While a drain or a split is queued, the leader passes over the servers once for each entry.
- **Test.** `TestDrainGivesNoGroupToASickServer`, `TestRestoreGivesNoGroupToASickServer` and
  `TestGroupWhoseStandbysAreBothSickGoesToAnotherServer`.
