# A flood of creations pushes other commands out of the events

Date: 2027-01-10. Found by the test of the operator's tools. **Open:** it is OT6 in the known issues. Worse bugs took
the time.

- **How it showed.** Of 302 commands, 53 were gone after 600 creations, among them the only advance.
- **Cause,** by reading. `withRoom` drops the oldest event until creations have half of the list.
- **A possible fix,** not made. Give creations and deletions a list of their own.
- **Test,** marked as expected to fail. `TestAFloodOfCreationsPushesOutNoOtherCommand`.
