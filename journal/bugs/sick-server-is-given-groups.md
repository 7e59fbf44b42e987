# A drain or a restore gives groups to a sick server

Date: 2027-01-10. Found by the test of servers and members, and that from other systems' reports (FE9). **Open:** it is
CO5 in the known issues. Worse bugs took the time.

- **How it showed.** A server that the status had called sick for 50 s was handed nine groups by a drain, and was
  dismissed at once. A restore gave it groups too.
- **Cause,** by reading. Only entries that name successors carry the list of degraded servers. `drainSuccessor` and
  `layOut` choose without it.
- **A possible fix,** not made. Add the list to those entries.
- **Test,** marked as expected to fail. `TestDrainGivesNoGroupToASickServer` and `TestRestoreGivesNoGroupToASickServer`.
