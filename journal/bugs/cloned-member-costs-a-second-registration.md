# A cloned member cost a server its incarnation twice within a minute

Date: 2027-01-10. Found by `TestMemberWhoseOriginalStillRunsKeepsNobodyWaiting`, under one seed of 60.

- **How it showed.** With two copies of one member running, a server registered anew 10 s after it had, though that is allowed only once a minute
  while the store works without that member.
- **Cause.** The copy's answer came at a moment when the others' were just overdue, so the store seemed to need it. That rule had a test of its own
  for "can commit", with less patience than the usual one.
- **Fix.** Both use `memberCanCommit`.
- **Cost.** If the store does come to need that member, a server notices a few rounds later.
- **Test.** The same, which now passes under all 60 seeds.
