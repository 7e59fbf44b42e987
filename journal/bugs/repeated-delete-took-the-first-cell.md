# A repeated delete gave the bound of the wrong cell

Date: 2027-01-10. Found by the test of cells (CS3).

- **How it showed.** Two cells had deleted the ID at different times. The repeat of a DELETE gave the older bound, 3 s
  below a timestamp that had been received.
- **Cause.** `manager.find` took the first cell that had a record.
- **Fix.** A delete goes to every cell that has one, and gives the highest bound. A create goes to the cell that deleted
  the ID last, and then to the others if that refuses.
- **Cost.** One more command for each further cell with a record.
- **Tests.** `TestRepeatedDeleteAndCreateGoByEveryCellThatHasDeletedTheID`.
