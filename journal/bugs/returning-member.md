# Adding a removed member again cost every server its groups

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** A member was removed and then added again, or a newcomer's addition was called off and begun again,
  while its process kept running. Every server took itself for a copy of its own memory, and registered anew.
- **Cause.** A server forgot its [chain of links](restored-server.md) for an address that left the store. The
  process there still had its last link, and refused the renewals that lacked it.
- **Fix.** A server keeps the chains of its last 16 former members. It costs nothing measurable.
- **Test.** `TestNobodyNoticesARemovedMemberBeingAddedAgain`, in the simulator.
- **Attacked.** An independent check read the code for a way to confirm two copies of a server, and found none. A
  removed member takes a new nonce, as if it had restarted, and its kept rounds are older than the one that must be
  exclusive before the members change again. The test fails without the fix.
