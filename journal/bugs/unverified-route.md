# A thief kept a client from verifying its route

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, a thief held a server's address for a second. 30 s after the revocation, a
  client still got timestamp 1.
- **Cause.** The thief redirected the client to an address of its own, and there kept saying that the store had moved.
  Each answer pointed the client at a false member, and verification asked only that one.
- **Fix.** While a server's list of members is unverified and unanswered, the client also asks a member that it had
  verified.
- **Cost.** One more datagram for each such try.
- **Test.** `TestThiefThatKeepsNamingNewMembersCannotStopTheVerification` and
  `TestStolenServerCannotKeepAClientFromVerifyingItsRoute`.
- **Attacked.** An independent check read the fix, and found no way round it.
