# Late grants let a cut-off server forward for over 10 s

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** In a test of the server's core, with a lease of 3 s and grants that took 2.7 s to arrive, the view
  counted as current until 2.9 s after the last renewal that the store answered. Under TLS a server forwards for 8 s
  from then. So it could forward for a key that had been revoked 10.9 s before.
- **Cause.** The 8 s counted from the last moment at which the view seemed current, however old the grants' news was.
- **Fix.** They count from the start of the latest granted round.
- **Cost.** A cut-off server stops forwarding sooner, by its round trip to the store and about 0.2 s.
- **Test.** `TestLateGrantsDoNotMakeAViewSeemNewer`. It covers the core; no test of real processes has so slow a path.
- **Attacked.** An independent check read the change and its callers, and found no fault. It ran nothing against it.
- **Tests of the other guard.** A primary also refuses a forwarder that has missed a revocation. The limit of 8 s hides
  that rule from the tests of real processes, so each half has its own:
  `TestPrimaryRefusesAForwarderThatHasMissedARevocation` and `TestForwarderSaysWhichRevocationsItKnows`.
