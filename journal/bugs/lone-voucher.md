# A client that only one member vouched for was never served

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Under TLS, a new client reached one member of four. Two were cut off from it, and one was paused.
  It was never served. Nor was an agent while slow disks left only the leader able to confirm its revoked keys.
- **Cause.** A value in a datagram needs [two members to vouch](revoked-member.md). The client turned to streams
  only if it could connect to no second member. A paused member's kernel accepts connections, and so does a member that
  is not current.
- **Fix.** The client also turns to streams when it has sought a second member for 3 s while a first has gone on
  answering checks. The time that a handshake waits for the client's own CPU does not count. Calls that are waiting ask
  again at once. What a client believes is unchanged: a value on a stream needs a server's certificate and a check.
- **Cost.** If members are so busy that a second handshake takes over 3 s, a starting client also pays a handshake at
  each server that it asks. It returns to datagrams once two members vouch.
- **What stays, as before.** On streams, a revoked member can clear a revoked server, and the thief of both keys can
  then give any value. The client sees what it would with one honest member and one honest server in reach, and those
  must serve it. Only `revoked.crt` tells the two apart.
- **Test.** `TestClientThatReachesOneMemberIsServedWhileAnotherIsPaused`. `TestRevokedMemberCannotClearARevokedServer`
  is expected to fail.

**Later, 2027-01-09.** A value on a stream now [needs two members too](one-members-word.md). So the first of those tests
is gone, and the second is no longer marked.
