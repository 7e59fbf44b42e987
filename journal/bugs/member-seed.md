# A member's revoked key yielded the store's later secrets

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** An independent check replaced a member's files and revoked its old key, with no restart. From that
  key, it then worked out the store's part of a secret that the member made after the revocation. A thief could so have
  answered a client as the store, with any timestamp, even one that had the key in `revoked.crt`.
- **Cause.** [The revocation checks](revoked-server.md) made a member derive that part from its private key, the
  revoked keys and the secret's ID. The last two are no secret, and the member read the key only as it started.
- **Fix.** The member derives each secret from the key that it has at that moment. If that key or its authority is
  revoked, or its certificate has expired, the secret is random.
- **Cost.** None.
- **Test.** `TestRevokedKeyOfAMemberYieldsNoLaterSecret` and `TestKeyOfARevokedAuthorityGivesNoSeed`.
- **Attacked.** An independent check took out the fresh read of the key, and the check of its authority, and each test
  failed. By reading, it found no other way from a revoked key to a later secret.
