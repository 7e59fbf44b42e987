# Greedy tenants that keep moving put their neighbours ahead

Date: 2027-01-10. Found by the test of the fixes to cells. It was TC6 in the known issues.

- **How it showed.** 24 greedy tenants were moved about 50 times a second. Quiet tenants were then 0.5 to 2.5 s ahead,
  against 13 ms without moves.
- **Cause.** A move lifts the target's allocator, but counted that lead against no budget.
- **Fix.** A lift counts as a new primary's floor does, by `InheritLead`.
- **Cost.** For up to 250 ms after a move that puts a group 0.2 s ahead, each of its tenants gets half a million values at most.
- **Test.** `TestGreedyTenantsThatKeepMovingLeaveTheirNeighboursNearRealTime`.
