# A new store waited for a member with a hung disk

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** It was first only reasoned, and then shown in the simulator. The leader had applied the entry that
  forms the cluster when its disk hung, and the others lost power. They then neither formed a cluster nor restarted this
  one, for as long as that disk hung.
- **Cause.** They could not form beside a member that knew of a cluster. And that member told the cluster's name only
  once it had saved that the entry was committed.
- **Fix.** The name is told if the disk of either the teller or the listener holds the entry itself. The listener's
  counts so that a member which has only been told can remind the others, after they have lost power.
- **Cost.** None.
- **Test.** `TestNewStoreFormsThoughTheOnlyMemberThatKnowsItsNameHasAHungDisk`.

## A member that starts during a restart

[An earlier entry](../decisions/promise.md) reasoned that such a member costs a second restart if the leader is then lost, or may
interrupt the election. Neither breaks the 10 s. No server has a lease to lose yet, the latecomer's wait runs beside the
first restart's, and the wait for old leases counts from each member's start, not from the era's. So nothing was changed.
`TestMemberThatStartsDuringARestartDelaysNobody` tries eight moments, with `--lease 3s` and syncs of 100 ms. The longest
wait was 4.2 s from when the majority that served was complete.
