# Adding a cell under a used name replaced another's trust

Date: 2027-01-10.

- **Found by** the test of cells, as a lead, and shown by the second test of the operator's tools.
- **How it showed.** The command said "added", added nothing, and cut the link with the cell of that name.
- **Cause.** An authority was recorded before its cell had answered, under whatever name was given.
- **Fix.** For a linked cell's name, that needs one of the cell's known addresses.
- **Cost.** A cell with both new addresses and a new authority must be told of this one first, or get another name.
- **Test.** `TestAddingACellUnderAUsedNameKeepsTheOthersTrust`.
