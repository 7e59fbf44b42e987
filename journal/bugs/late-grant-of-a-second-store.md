# A late grant led a server back toward a second store

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** `TestServersThatHaveLeftASecondStoreAreNotWonBack` failed under 9 of 400 values of `-sim.seed`: a
  server took up to 3 s longer to register with the real store.
- **Cause.** A server without a view takes any process that grants it a round for a member. It did so before it checked
  that the grant was for its present incarnation, so a late grant from the store that it had just left counted.
- **Fix.** It checks the incarnation first. That costs nothing.
- **Test.** `TestLateGrantToAnEarlierIncarnationAddsNoMember`.
