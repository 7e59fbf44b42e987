# A call waited for good for a revocation check by members that had gone

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** In an independent check under TLS, every member that a client knew was replaced while it was idle.
  Its next call got a value from a server, and one answer about the new members was lost. The call never returned.
- **Cause.** The call waited for [a revocation check](revoked-server.md), and sent nothing more to any server. Only
  a server's reply makes the client's core ask again where the members are.
- **Fix.** A call that has waited 2 s for a check drops its value, and asks again.
- **Cost.** While no member answers checks, each waiting call uses up a value every 2 s.
- **Test.** `TestCallThatAwaitsACheckFindsNewMembersThoughAnAnswerIsLost`.
- **Attacked.** An independent check took the fix out, and the test failed.
