# A server's incarnation outlived a restart that lost entries

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A fence from before a restart confirmed a later seal with the same revision, and two groups served
  one tenant. In another run, a server that had stopped for good registered again, and kept every group.
- **Cause.** A server took a new incarnation after a restart only if it had seen itself registered.
- **Fix.** It takes one whenever its view enters another era.
- **Cost.** None.
- **Test.** `TestFenceFromBeforeARestartConfirmsNoLaterSeal`, `TestServerThatStoppedBeforeARestartServesAfterIt`.
- **A second guard.** A server now reports a seal only after a round of its own, which one that has not seen itself
  registered cannot begin. So the test of the fence passes even without this fix, and only the other test needs it.
- **Attacked.** An independent check took out the fix, the second guard, and both. The test of the fence fails only
  without both, and no test of seals failed without the second guard. Each now has a test and a planted bug of its own:
  `TestUnregisteredServerTakesANewIncarnationInEachEra` and `TestUnregisteredServerConfirmsNoSeal`.
