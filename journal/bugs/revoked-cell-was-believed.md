# A leader believed another cell's revoked keys

Date: 2027-01-10. Found by the test of cells (CS13).

- **How it showed.** Two cells had different authorities. All of one's members' keys were revoked in the other, which
  still gave up a tenant on their word.
- **Cause.** The credentials for calls to another cell were a fresh copy, with an empty list of revoked keys.
- **Fix.** They look keys up in their own cell's list. Every answer is checked against it, so a connection that is older
  than the revocation is covered too.
- **Cost.** None.
- **Test.** `TestCallsToAnotherCellRefuseTheKeysThatAreRevokedHere`.
