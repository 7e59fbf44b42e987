# A server's incarnation outlived a restart that lost entries

Date: 2027-01-05

- **How it showed.** A fence from before a restart confirmed a later seal with the same revision, and two groups served
  one tenant. In another run, a server that had stopped for good registered again, and kept every group.
- **Cause.** A server took a new incarnation after a restart only if it had seen itself registered.
- **Fix.** It takes one whenever its view enters another era.
- **Cost.** None.
- **Test.** `TestFenceFromBeforeARestartConfirmsNoLaterSeal`, `TestServerThatStoppedBeforeARestartServesAfterIt`.
- **A second guard.** A server now reports a seal only after a round of its own, which one that has not seen itself
  registered cannot begin. So the test of the fence passes even without this fix, and only the other test needs it.
- **Attacked.** An independent check took the fix out. Only the second test then fails, so it is the one that guards
  this fix.
