# The only server in reach never serves if it keeps pausing

Date: 2027-01-10. Found by the test of servers and members. **Open:** it is CO6 in the known issues. Worse bugs took the
time.

- **How it showed.** The server paused for 0.3 s in every 0.8. A call failed after 30 s, with 41 failovers meanwhile.
- **Cause,** by reading. `silentAt` dismisses even a server that leads nothing after 250 ms. Each new incarnation
  forgets the primary's silence, and a claim needs 0.7 to 3.4 s of one.
- **A possible fix,** not made. Bear `patientSilence` of a server that leads no group. In the test's own trial of that,
  the longest call took 5.8 s.
- **Test,** marked as expected to fail. `TestOnlyServerInReachServesThoughItKeepsPausing`.
