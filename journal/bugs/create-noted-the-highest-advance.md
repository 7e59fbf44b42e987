# A create noted its highest advance for all its tenants

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the second test of the fixes of cells, on real processes.
- **How it showed.** One create put a tenant 20 hours ahead, and another 10 minutes. The restore of a later backup was
  refused, and asked for 20 hours for both (CE6).
- **Cause.** The answer to a create has one value, the highest, and the note gives it to every tenant.
- **Fix.** The answer has a value for each tenant. The command prints a line, and leaves a note, for each value.
- **Cost.** A field in the answer, and one in `admin.Creation`.
- **Test.** `TestCreateReportsNoHigherAdvanceThanATenantGot`.
