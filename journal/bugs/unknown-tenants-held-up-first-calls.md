# A flood of unknown tenants held up other callers' first calls

Date: 2027-01-09. Found by a review of the changelog against the journal.

- **How it showed.** By reading, and then in a test of the client's core.
- **Cause.** All tenants without a route shared one turn in each queue.
- **Fix.** Those whose calls came on a crowded connection take a third turn.
- **Cost.** None that is known. A first call on the flood's own connection still waits behind it.
- **Test.** `TestFloodOfUnknownTenantsHoldsUpNoOtherCallersFirstCall`.
