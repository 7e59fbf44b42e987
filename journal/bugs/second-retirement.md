# A second retirement stranded the first cell's callers

Date: 2027-01-10.

- **Found by** a test of the latest fixes, on real processes.
- **How it showed.** One cell was retired into a second, and that into a third. An agent of the third then refused the
  callers that named the first, though it had all their tenants (VZ5).
- **Cause.** A removed cell counted as taken over only if it had itself sent a tenant here.
- **Fix.** An arrival marks every cell that its tenant has been in, and backups keep the mark.
- **Cost.** A flag for each cell. What is open of VA8 also holds for a cell whose tenants came by way of another. Arrivals
  below cluster version 6 leave no mark.
- **Test.** `TestNewAgentServesTheCallersOfACellWhoseHeirIsRetiredToo`.
