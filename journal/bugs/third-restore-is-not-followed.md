# Running callers do not follow a third restore of the first backup

Date: 2027-01-10. Found by the test of cells. **Open:** it is CS16 in the known issues. Worse bugs took the time.

- **How it showed.** An agent followed two restores, and refused the third for all of 25 s.
- **Cause,** by reading. `Descent.Succeeds` demands at least as many ancestors as the caller's cluster has.
- **A possible fix,** not made. Let a much later time of restore decide.
- **Test,** marked as expected to fail. `TestRunningClientFollowsAThirdRestoreOfTheFirstBackup`.
