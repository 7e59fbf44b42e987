# Any revocation lifted the guard against backward timestamps

Date: 2027-01-10. Found by the test of clients and connectors (CN8).

- **How it showed.** An agent was withholding a tenant that a restore had sent back an hour. A server that had never run
  was revoked, and the agent returned the backward value.
- **Cause.** Every mark from before a revocation counted as a thief's.
- **Fix.** A mark is given up only if it is also over a day ahead, and no restore accounts for that. See [the
  decision](../decisions/marks-and-thieves.md).
- **Cost.** A thief's value of up to a day ahead now stops that client's tenant until the operator advances it, or
  restarts the client.
- **What that left.** A forced advance of over a day that was lost with the store's disks and every server's file, together
  with a revocation, still lifted the guard.
- **The second fix.** No revocation lifts it. In one history a thief sends a value two days ahead, and is revoked. In the other a tenant is
  advanced by two days, the store loses that, and any key is revoked. The client has had the same datagrams in both, and the store has no
  record of the value in either. So the client must do the same in both, and only withholding keeps its order.
- **Its cost.** A thief's value at any distance stops that tenant in that client until the client is restarted.
- **Tests.** `TestRevocationLiftsNoMarkThatAnAdvanceOrARestoreAccountsFor` and `TestThiefsHugeTimestampStopsOnlyItsTenantInTheClientThatTookIt`.
