# Each new primary gave greedy tenants a whole budget

Date: 2027-01-09. Found by an independent test of the servers (SV5).

- **How it showed.** A group with greedy tenants was handed over a dozen times a second, and ran up to 3.2 s ahead.
- **Cause.** Each epoch's allocator began with its whole budget of 200 ms, and the closing ceiling carried the lead on.
- **Fix.** A new allocator counts its floor's lead as values lately taken, up to all but 8 ms of the budget.
- **Cost.** In a group that starts ahead, as after an advance, a tenant gets about half a million values at
  first. Its share grows back within a second.
- **Test.** `TestGreedyTenantsPutNoGroupAheadThoughItKeepsChangingHands`.
