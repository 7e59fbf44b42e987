# A server's incarnation outlived a restart that lost entries

Date: 2027-01-05

- **How it showed.** A fence from before a restart confirmed a later seal with the same revision, and two groups served
  one tenant. In another run, a server that had stopped for good registered again, and kept every group.
- **Cause.** A server took a new incarnation after a restart only if it had seen itself registered.
- **Fix.** It takes one whenever its view enters another era.
- **Cost.** None.
- **Test.** `TestFenceFromBeforeARestartConfirmsNoLaterSeal`, `TestServerThatStoppedBeforeARestartServesAfterIt`.
