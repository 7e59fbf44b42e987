# The refusal of TiKV's bare client can stop a wrapped one without warning

Date: 2027-01-10. Found by the test of this round's fixes. No release had it. **Open:** it is VA4 and VA5 in the known issues.

- **How it showed.** A client that was wrapped as release 0.4.0 asks failed every call: behind an agent without TCP, behind one
  that was upgraded after the finalize, after a restore, and once its agent was given a new cell.
- **Cause,** by reading. An agent asks for the version only by TCP, and refuses if any cell is at 6. An agent of 0.4.0 reports no
  such caller to the finalize. A new store begins at 6.
- **Tests,** marked as expected to fail, of the first two cases. `TestFinalizeStopsNoUnwrappedPDClientBehindAnOlderAgent` and
  `TestAgentWithoutTCPServesUnwrappedPDClientsBeforeTheUpgradeIsFinalized`.
