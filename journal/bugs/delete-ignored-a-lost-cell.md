# A delete's bound left out a lost cell

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of the fixes of cells, on real processes.
- **How it showed.** After a lost cell was removed, a repeated delete gave a bound that was an hour below a timestamp of
  that ID (VC3).
- **Cause.** The bound took the other cells' answers, and not the summaries that a create uses.
- **Fix.** It takes the summaries too, and for an ID that was never advanced, the time of the removal.
- **Cost.** Such a bound can be higher than it need be.
- **Tests.** `TestBoundOfADeleteCoversALostCell`.
