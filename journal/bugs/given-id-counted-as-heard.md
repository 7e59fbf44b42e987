# With `--cluster`, an agent disowned its cell's founder while that was down

Date: 2027-01-10. Found by the second test of clients.

- **How it showed.** A restarted agent gave a running library `wrong_cluster` for every call, though its tenant was in a
  healthy cell.
- **Cause.** A cell whose ID was known counted as reached, though only its store knows its founder.
- **Fix.** A name is refused for good only once every store has been heard. Until the cell answers, its neighbors' word
  counts.
- **Cost.** None.
- **Tests.** `TestStoreAccountsForTheFounderOfASilentCellThatWasGivenItsID`.
