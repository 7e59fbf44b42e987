# A client that had returned no value forgot its milestone

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Six idle agents had heard from members of several changes. The real store then revoked an unrelated
  key. Each agent's first value came from [a second store](client-follows-a-second-store.md), and was an hour back.
- **Cause.** A revocation can make a client start over. If it has returned no value, it then chooses its cluster again,
  since a thief may have named that too. It dropped its milestones with the cluster's ID.
- **Fix.** It keeps them under that ID, and takes them up again if it chooses the same cluster. It does not use the reply
  that settles that choice, since the request carried no milestone.
- **Cost.** Such a client's first call asks the store twice.
- **Test.** `TestClientThatChoosesItsClusterAgainGetsItsMilestoneBack`.
