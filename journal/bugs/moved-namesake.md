# A cell vouched for an ID whose namesake had gone to a third

Date: 2027-01-10.

- **Found by** the second test of clients.
- **How it showed.** With the third cell down, a new agent gave the tenant the namesake's value, an hour back.
- **Cause.** A doubt was toward one cell, and a comparison that heard of the move ended it.
- **Fix.** An ID that is in doubt toward one cell is in doubt toward all. From version 6 a comparison hands the doubt on.
- **Cost.** While two cells have yet to compare their IDs, first calls wait for any third that is down.
- **Tests.** `TestDoubtFollowsANamesakeToAThirdCell`, and [doubts.pml](../../spec/doubts.pml).
