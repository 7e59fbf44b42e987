# Repeating a revocation, as its error advised, revoked the new key

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** In a store of three, revoking a member by name is confirmed only once it has a new certificate. The
  operator gave it one and repeated the command, which cut the member off again.
- **Cause.** A name means every key that has been issued under it, at the time of the command.
- **Fix.** When a revocation by name fails, the error lists the key IDs with which to repeat it. A name must go on
  meaning every key, since a thief may hold the newest.
- **Cost.** None.
- **Test.** `TestFailedRevocationByNameSaysWhichKeysToRepeatItWith`.
