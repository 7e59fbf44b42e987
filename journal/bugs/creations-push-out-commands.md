# A flood of creations pushed other commands out of the events

Date: 2027-01-10. Found by the test of the operator's tools (OT6).

- **How it showed.** Of 302 commands, 53 were gone after 600 creations, among them the only advance.
- **Cause.** `withRoom` dropped the oldest event until creations had half of the list.
- **Fix.** From cluster version 6, creations and deletions have 250 places beside the 500 of the other events. A list of their own would
  have changed the layout, and every search for a command's event.
- **Cost.** Up to 250 more events in each of two lists, which is a sixth more history.
- **Test.** `TestAFloodOfCreationsPushesOutNoOtherCommand`.
