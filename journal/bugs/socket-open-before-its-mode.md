# Any user could enter the agent's socket as it started

Date: 2027-01-10. Found by the test of clients and connectors (CN5).

- **How it showed.** Under umask 000, another user who kept connecting got in at 33 of 60 starts, and deleted a tenant.
- **Cause.** The socket listened before its mode was set, and a connection keeps its access.
- **Fix.** It is bound, given its mode, and only then listens. The umask was not changed instead, since that belongs to
  the whole process.
- **Cost.** None.
- **Tests.** `TestSocketTakesNoConnectionWhileTheUmaskDecidesItsMode`.
