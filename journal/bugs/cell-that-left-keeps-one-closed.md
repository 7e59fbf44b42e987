# A cell that has left keeps a retired one closed

Date: 2027-01-10. Found by the third test of the removal of cells. **Open:** it is XE1 in the known issues. It came with
[the promise to later heirs](later-heir-had-no-promise.md), which stops a wrong answer, and there was no time to test a fix.

- **How it showed.** A retired cell stayed on. Another was linked to its heir, left again and was switched off. Once the retired cell was added again, it refused every tenant.
- **Cause,** by reading. `meetOther` extends the promise to every cell that it hears of, and only that cell's own header ends it.
- **A possible fix,** not made. End the promise to an heir that has itself been retired, or has removed the cell from which it heard of this one.
- **Test,** marked as expected to fail. `TestRetiredCellReopensThoughALaterHeirHasLeft`.
