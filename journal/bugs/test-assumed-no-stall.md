# A test assumed that its machine never stalls

Date: 2027-01-06. Found by CI.

- **How it showed.** `TestTiKVsClientIsServedThoughItsPrimaryIsHiddenFromIt` failed once: every client was served in
  time, but the group had passed to another server, "so this test proves nothing".
- **Cause.** The test needs its primary to stay for 27 s, and ran under the default lease, which is 30 ms on a quiet
  machine. The store rightly replaces a primary that stalls for that long. The failed run kept no logs, so this cause is
  inferred: with the servers stalled for 100 ms now and then, three runs of five failed with that message, each by a
  failover.
- **Fix.** The test has a lease of 3 s, like its neighbours, and the same steps and limits. A second test demands the 10
  s under the default lease. A failed test of TiKV's client now prints the end of each process's log.
- **Test.** That one, and `TestTiKVsClientIsServedThoughItsPrimaryIsHiddenFromItUnderTheDefaultLease`.
- **Checked.** An independent check reproduced the failure by stalls, and planted three bugs. The new tests catch the two
  that concern the client. The third, needless failovers under short leases, is now caught only by the simulator. The
  tests in `test`, `test/pdclient`, `test/pods`, `test/packets` and `test/browser` then ran once while their servers were
  stalled for 70 ms now and then. Two failed. In a merge's test, the end of a stall seems to have woken a server that
  the test had paused. The test of a flood lost its default lease, but in CI it has a lease of 1 s.
