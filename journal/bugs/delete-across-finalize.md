# A delete that spanned the end of an upgrade gave no bound

Date: 2027-01-09. Found by an independent test of upgrades.

- **How it showed.** `tso tenant delete` ran while an upgrade from cluster version 2 was finalized. It deleted its
  tenant, gave no bound, and suggested that another command had created the tenant again.
- **Cause.** Version 2 keeps no record of a deletion, and later versions give a bound only for a tenant that has one.
  The tenant left under the first rule, and the leader answered under the second.
- **Fix.** The entry that finalizes already lists [the commands that have begun](outcome-across-finalize.md). A delete
  on that list gets the bound of version 2, which comes from the watermark (`AbsenceAfter` in
  `core/catalog/existence.go`). No rule of the log changes.
- **Cost.** None. A new command for the same tenant is still refused for lack of a record, as the guide to migration says.
- **Test.** `TestDeleteThatSpansAFinalizeGivesItsBound`, in `test/upgrades`.
