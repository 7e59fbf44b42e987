# A log handler that called the client deadlocked it

Date: 2027-01-10. Found by the test of clients and connectors (CN11).

- **How it showed.** A handler added `Stats()` to each line. When the client followed a restore, all calls hung.
- **Cause.** That line, and the one about a false milestone, were logged under the client's lock.
- **Fix.** Both are logged once the event has ended.
- **Cost.** None.
- **Tests.** `TestLogHandlerMayCallTheClientAsItFollowsARestore`.
