# A create that raced a transfer asked no other cell

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of cells, with no fault.
- **How it showed.** `tenant create 1 101` ran just as tenant 1 arrived. Tenant 101 lived in the other cell, was created again, and went back an hour.
- **Cause.** The leader asked about no ID if the catalog would refuse the command. That objection could be gone when the entry was applied. The end of
  a restore's withholding did the same.
- **Fix.** The objection is the command's outcome. A cell that is withholding counts as silent to others' creates.
- **Cost.** Creates in every cell fail while one is withholding.
- **Tests.** `TestCreationThatRacesAnArrivalMakesNoNamesake`, `TestCreationThatRacesTheEndOfARestoreMakesNoNamesake`.
