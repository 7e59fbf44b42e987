# To remove a cell that is known only by hearsay links it to the remover

Date: 2027-01-10. Found by the third test of the removal of cells. It was XE2 in the known issues.

- **How it showed.** A cell that was leaving removed an empty spare, to which it had never been linked. Once it was off, every create in the spare failed.
- **Cause,** by reading. The removal asks the spare for its promise, and `meet` links any sender that was only mentioned before.
- **Fix.** That call links no sender. It costs nothing.
- **Test.** `TestRemovalLinksNoCellThatIsKnownOnlyByHearsay`.
