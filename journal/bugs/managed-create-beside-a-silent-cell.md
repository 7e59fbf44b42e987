# A managed create hid its advance, or could not be forced

Date: 2027-01-10. Found by the test of clients and libraries (YB3), with real processes.

- **How it showed.** While a linked cell was down, a forced `PUT` put a tenant an hour ahead, and did not say so. At an agent that had both cells it failed after 25 s.
- **Cause.** The agent dropped that part of the store's answer. And it looked for the tenant in every cell first, whatever the input said.
- **Fix.** The answer has `advanced_to`. A forced create looks for 4 s, and then goes to a cell that shows the tenant, or else to the first. That store asks the others by its own rules.
- **Cost.** It takes about 13 s. With `above` or `must_be_new` it still waits: `force` may then be meant for those, and the agent's cells need not be linked.
- **That fix made a namesake** of a tenant that the agent had just served from the silent cell, as its test found (ZC2). The call now goes to the tenant's last known cell.
- **Tests.** `TestManagedCreationIsForcedPastACellThatIsDownAndNamesItsAdvance` and `TestManagedCreationIsNotForcedPastTheCellThatHasServedTheTenant`.
