# Two seeds miss the 10 s, and have not been traced

Date: 2027-01-06. Found by a sweep of the simulator. **Open.**

- **How it showed.** Both fail with "no service", at d99998a0 and at eaa2c09a. Replay one with
  `tso-lab sim --seed N --trace`.
  - 32373979279698 has the default lease. Its primary cannot send to its standbys, or to one member of three.
  - 32373979284935 has a lease of 30 ms on slow links, and its primary loses 38% of its packets. It may be what is left
    of [an earlier bug](bug-short-lease-hides-a-lossy-primary.md), whose fix is slow at such a loss.
- **Cause.** Not known. No fix has been tried.
- **Test.** `TestSeedsThatMissedTheTenSecondsAreServedInTime`, with `-knownbugs`.
