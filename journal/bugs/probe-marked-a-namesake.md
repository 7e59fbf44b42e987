# The agent's readiness probe left a namesake's mark

Date: 2027-01-10. Found by the second test of clients.

- **How it showed.** Two cells had tenant 1, and the one that was ahead was deleted. `Validate` then called a value 30
  minutes ahead safe, and the remaining tenant was withheld as having gone back.
- **Cause.** The probe calls each cell directly, and its values went into the marks that all cells share.
- **Fix.** Such a call is neither judged by the marks nor kept in them.
- **Cost.** None.
- **Tests.** `TestTryingACellLeavesNoMarkOfANamesake`.
