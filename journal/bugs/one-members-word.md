# One revoked member's word cleared a server, or itself

Date: 2027-01-09. Found by independent testers, and listed as limits (K16, K17) until a review of the known issues at
e7d5cee1.

- **How it showed.** A thief with a member's and a server's revoked keys gave a client a timestamp of its choice. With
  the member's alone it gave commands a false status or list, and they exited 0.
- **Cause.** Both were let pass, so that a caller that reaches one member would be served. But service is promised only
  while a majority is in reach.
- **Fix.** A value on a stream needs two members, as one in a datagram did. The client's turn from datagrams to streams,
  and its timed wait for a second opinion, are gone. A read counts as the leader's only once another member has cleared
  its sender. An unconfirmed one is still printed, but fails unless a second member answers and does not list the first.
  For that, a member gives operators its list even while it is not current.
- **Cost.** Under TLS a client that reaches one member is not served. One on streams needs up to a second more for each
  silent member that it tries. `tso status` exits 1 while only one member is in reach.
- **What remains.** Beside a member that has missed the revocation, a thief's status exits 0, marked as unconfirmed.
  Honest members of a store without a majority look the same, and their status is needed most.
- **Test.** `TestRevokedMemberCannotClearARevokedServer`, `TestNoReadSucceedsThoughOnlyARevokedMemberAnswers`, and the
  rule `two_clear` of `spec/revoked.pml`. Against false alarms, `TestClientThatReachesTwoMembersIsServed` and
  `TestStatusSucceedsUnderTLSWhileHalfOfTheMembersAreDown`. This supersedes [the lone voucher's fix](lone-voucher.md).
