# Without TCP, one dead cell stops all first calls

Date: 2027-01-10. Found by the test of cells. **Open:** it is CS12 in the known issues. Worse bugs took the time.

- **How it showed.** An agent that had only UDP left a healthy cell's tenant unserved for all of 25 s.
- **Cause,** by reading. `Conn.Inquire` asks for a cell's word on its neighbours only on a TCP stream.
- **A possible fix,** not made. Ask through the tunnel too.
- **Test,** marked as expected to fail. `TestDeadCellHoldsUpNoCallerWithoutTCP`.
