# A revoked member's key could stop a client, or lie to an operator

Date: 2027-01-06. Found by the author of another fix.

- **How it showed.** The author of [the fix for revoked members](revoked-member.md) found it, and left a test. A
  thief at a revoked member's address named false members, and the client never found the store again. It could also
  plant a ticket or a cluster's ID, call a tenant unknown, and tell an operator that a command had succeeded.
- **Cause.** A client and a command believed any one member about everything but values.
- **Fix, for a client.** It still acts at once on one member's routes, since it may reach no other. But it then *audits*
  that member: a second member's list of revoked keys must clear it (`net/clientconn/audit.go`). If two members list it,
  one of them is honest. The client then refuses the keys that both list, and replaces its whole core, so that nobody
  has to work out what the thief has planted. It keeps its cluster's ID if it has ever returned a value. A call ends
  with "unknown tenant" or "forbidden" only on the word of a member that is cleared.
- **Fix, for a command.** It asks the other members for their lists before it takes an answer (`api/admin/vet.go`).
- **Not chosen.** To wait for a second member before every route would leave unserved a client that reaches only one.
- **Cost, for a client under TLS.** One that uses only streams makes a second handshake with the store 2 s after it
  starts, and checks at two members while it is in use. One that uses datagrams has its vouchers, and dials only if
  those have failed for 2 s. One that reaches a single member gets a timeout in place of `ErrUnknownTenant` or
  `ErrForbidden`. One that asks the store just as any process is revoked may have to learn its routes again. An answer
  to a check on a stream names the members.
- **Cost, for a command under TLS.** One more round of handshakes, and 1 s if the other members are silent. A change
  needs two members in reach of the operator. There is a new call, `Admin/Revoked`.
- **What no design can fix.** A party that hears only the thief sees what it would if the store were down but for one
  honest member. It is not served, and a status or a backup that it takes then may be false; to refuse those would blind
  the operators in every outage. A client whose only address is the thief's never hears anybody else.
- **A bug in this fix,** which an independent tester found. The other members had 1 s to answer, so no change succeeded
  for an operator over 250 ms away. For a change they now have 10 s: `TestOperatorWhoIsFarFromTheStoreCanMakeAChange`.
- **Test.** `TestRevokedMemberCannotStopAClient`, `TestRevokedMemberThatStaysCannotStopAClient` and
  `TestRevokedMemberCannotLieToAnOperator` each failed before. The clients are now served 0.4 to 1.1 s after the honest
  members return. `TestClientWithOneMembersAddressIsToldOfAnUnknownTenant` guards the cost. `spec/revoked.pml` models
  the rule.

**Later, 2027-01-08.** A backup now needs a second member too:
see [safer-defaults.md](../decisions/safer-defaults.md).
