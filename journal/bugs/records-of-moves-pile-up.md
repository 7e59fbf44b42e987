# Records of moves between cells are never dropped

Date: 2027-01-10. Found by a reading of this journal against the known issues. **Open:** it is CE4 there.

- **How it showed.** In a unit test, the record of a move outlived its tenant. No real cluster has been filled with them.
- **Cause.** A dropped record would restart its ID's numbers, and a third cell's older one would then outrank the living tenant.
- **A fix** takes a round of all cells, and was not built: see [the decision on pasts](../decisions/pasts.md#what-is-left).
- **Test,** marked as expected to fail. `TestRecordOfAMoveDoesNotOutliveItsTenantForGood`.
