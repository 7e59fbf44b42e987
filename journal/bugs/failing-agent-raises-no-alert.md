# An agent that fails every call raises no alert

Date: 2027-01-10. Found by the test by the manual. **Open:** it is AD10 in the known issues. Worse bugs took the time.

- **How it showed.** With its certificate revoked, an agent failed 98 calls of 98 in 140 s, and no alert was even
  pending.
- **Cause,** by reading. `TsoCallersWaiting` leaves out the outcome `failed`, and no metric has an agent's readiness.
- **A possible fix,** not made. Export that, and page on it.
- **Test,** marked as expected to fail. `TestAgentThatFailsEveryCallPages`.
