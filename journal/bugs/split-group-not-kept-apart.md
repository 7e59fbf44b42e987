# A split did nothing, or its group was given new tenants

Date: 2027-01-09. Found by an independent test of the operator's tools (OP12, OP12b).

- **How it showed.** After a split of three tenants, a split of one of them from the old group succeeded and did
  nothing. Every new tenant went to the new group, beside the busy one.
- **Cause.** A split passed for a repeat if its tenants were in any group from that source. A create chose by size
  alone.
- **Fix.** The leader refuses the first unless the group has just those tenants. From version 4 a create passes it over.
- **Cost.** A split cannot be repeated once its group has been given more tenants.
- **Test.** `TestSplitOfAPartOfAnEarlierSplitIsRefused`, `TestNewTenantsKeepOutOfAGroupThatASplitMade`.
