# Replacing an authority cuts the links to other cells

Date: 2027-01-10. Found by the test of cells, and that by the manual (AD7). **Open:** it is CS15 in the known issues.
Worse bugs took the time.

- **How it showed.** After the steps of the guide, creations failed in both cells, while both statuses said that all was
  well.
- **Cause,** by reading. `State.Authorities` keeps the old file.
- **A possible fix,** not made. Pass new authorities along the link.
- **Test,** marked as expected to fail. `TestReplacingACellsAuthorityKeepsItsLinks`.
