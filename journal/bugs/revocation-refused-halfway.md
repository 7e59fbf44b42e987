# A refused revocation had revoked a key

Date: 2027-01-09. Found by an independent test of the fixes to commands (AC8).

- **How it showed.** `tso cert revoke A` was refused for want of a majority, after it had revoked `A`'s new key.
- **Cause.** The command took the newest key for the one in use.
- **Fix.** It begins with a dry run of every key.
- **Cost.** A round trip for each. A member that fails between the dry runs and the changes can still leave it half done.
- **Test.** `TestRefusedRevocationOfANameRevokesNoneOfItsKeys`.
