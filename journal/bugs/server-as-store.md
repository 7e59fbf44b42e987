# A server could answer as the store

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, a thief with a server's key replaced a client's list of members for good,
  and gave it timestamp 1 after the revocation.
- **Cause.** The role that a reply needed went by the address, and a stream kept the role that its address had first.
  The thief got a stream as a server, named itself as a member, and answered on that stream.
- **Fix.** The core says whether a request is for the store. That decides the key and the role, and streams are kept by
  address and role.
- **Cost.** None.
- **Test.** `TestStolenServerCannotAnswerAsTheStoreOnAStream`.
- **Attacked.** An independent check read the fix, and found no way round it. A second tried the same against a
  server that forwards, with real processes. That server never asks another where the store is, so it held.
