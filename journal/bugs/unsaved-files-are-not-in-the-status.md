# The status said "All is well" while no server could save its file

Date: 2027-01-10. Found by the check of clients' records, as a lead.

- **Cause.** Only the server's own log said so.
- **Fix.** A server whose file has not been found up to date for 10 s reports that as it does a shortage, and the status names it.
  So a disk that hangs shows too. Members of 0.4.0 ignore the report.
- **Cost.** None while saves work. The status follows within 20 s, and is clear within 30 s of the repair.
- **Test.** `TestStatusNamesAServerThatCannotSaveItsFile`.
