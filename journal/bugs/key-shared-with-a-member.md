# Revoking a server that shared a member's key took the majority

Date: 2027-01-09. Found by an independent test of the operator's tools (TO4).

- **How it showed.** An outside authority had signed one key for a member and a server. The server's certificate was
  revoked, and the store lost its majority.
- **Cause.** A revocation is of a key, but the majority was checked only for a member's or an authority's certificate.
- **Fix.** It is checked for every key. A key of another role is refused only if a member is seen to use it, so that
  silent members cannot keep a thief's key alive.
- **Cost.** A handshake with a majority of the members for each revocation.
- **Test.** `TestRevokingAServerThatSharesAMembersKeyTakesNoMajority`.
