# Moves between cells whose clocks differ add up to a lead

Date: 2027-01-10. Found by the test of the fixes to cells. **Open:** it is CE5 in the known issues.

- **How it showed.** One cell's clocks were 2.5 s slow. After six trips there and back, a tenant was 16.6 s ahead for good.
- **Cause,** by reading. `gainFor` adds the difference to the offset at each move to the slower cell, and no move takes it off.
- **A possible fix,** not made. Refuse such a transfer unless it is forced.
- **Test,** marked as expected to fail. `TestMovesBetweenCellsWhoseClocksDifferAddUpToNoLead`.
