# A drill served callers that had learned its ID before the restore

Date: 2027-01-09. It was listed as a limit (J12). [The argument](../decisions/limits-of-recovery.md) was that a learned ID
looks like a given one. That is so, but nothing obliged the cluster to let it be learned.

- **How it showed.** An agent of 0.2.0 that started beside an empty cluster was served by the drill that followed. Any HTTP
  caller could do the same through `GET /v1/cluster`, which the known issue did not say.
- **Fix.** A member or server that knows of no groups tells no ID to a caller that has none, just like one that has yet to
  form. So there is no moment at which a drill's ID can be learned. Servers ask as processes, and operators by the
  status, as before. The command refuses a drill in a store below cluster version 5, whose members may have told it.
  `spec/drills.pml` has the three rules.
- **Not built: a new ID at the restore.** Disks, servers' files, tickets and every message between processes carry the ID.
  A second ID for callers alone would have to be translated at each entrance. Silence gives the same in two places.
- **Cost.** A client of an empty cluster chooses it only after `tso init`. It could not be served before then anyway.
  A drill needs members of this build. Drills that earlier releases made stay as they are.
- **Tests.** `TestEmptyClusterTellsNoCallerTheIDThatADrillWouldHave`, `TestDrillGivesNothingToAReleasedAgentThatStartedBeforeIt`
  and `TestDrillIsRefusedInAStoreThatMayHaveGivenItsIDAway`.
