# A cell was its own namesake

Date: 2027-01-10. Found by the tests of cells and of the field (CS9, FE3).

- **How it showed.** A caller had one cluster twice, by its flags or after a restore into its standby. While a third
  cell was slow, first calls were told to delete one of two tenants. There was only one.
- **Cause.** `Search.Namesakes` counted answers.
- **Fix.** It needs two founders.
- **Cost.** None.
- **Tests.** `TestCellThatTheClientHasTwiceIsNotItsOwnNamesake`.
