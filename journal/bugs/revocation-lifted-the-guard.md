# Any revocation lifted the guard against backward timestamps

Date: 2027-01-10. Found by the test of clients and connectors (CN8).

- **How it showed.** An agent was withholding a tenant that a restore had sent back an hour. A server that had never run
  was revoked, and the agent returned the backward value.
- **Cause.** Every mark from before a revocation counted as a thief's.
- **Fix.** A mark is given up only if it is also over a day ahead, and no restore accounts for that. See [the
  decision](../decisions/marks-and-thieves.md).
- **Cost.** A thief's value of up to a day ahead now stops that client's tenant until the operator advances it, or
  restarts the client.
- **What remains.** A forced advance of over a day that is lost with the store's disks and every server's file, together
  with a revocation, still lifts the guard.
- **Tests.** `TestRevocationLiftsNoMarkThatAnAdvanceOrARestoreAccountsFor`.
