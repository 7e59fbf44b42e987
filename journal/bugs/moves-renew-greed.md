# Greedy tenants that keep moving put their neighbours ahead

Date: 2027-01-10. Found by the test of the fixes to cells. **Open:** it is TC6 in the known issues. Worse bugs took the
time.

- **How it showed.** 24 greedy tenants were moved about 50 times a second. Quiet tenants were then 0.5 to 2.5 s ahead,
  against 13 ms without moves.
- **Cause,** by reading. A move lifts the target's allocator, but counts that lead against no budget.
- **A possible fix,** not made. Count it as `InheritLead` does.
- **Test,** marked as expected to fail. `TestGreedyTenantsThatKeepMovingLeaveTheirNeighboursNearRealTime`.
