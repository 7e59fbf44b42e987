# An arrival waited for clocks that had been set back

Date: 2027-01-10.

- **Found by** the second test of the core.
- **How it showed.** Two cells' clocks were put back an hour, 5 s apart. A tenant then left one, and did not arrive.
- **Cause.** It waited for the destination's highest time to advance by 2 s, and that stood still.
- **Fix.** From version 6 the wait counts the step, so the tenant takes an offset instead.
- **Cost.** That tenant is a few seconds ahead for good.
- **Test.** `TestTenantArrivesThoughBothClocksHaveBeenSetBack`.
