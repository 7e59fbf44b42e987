# A revocation is lost with every copy of the list

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With every disk emptied and every process restarted, a revoked operator ran `tso init`.
- **Cause.** Without `revoked.crt`, each process then has exactly the state that it would have if nothing had been
  revoked, and in that run it must obey the operator.
- **Fix.** None is possible beyond the file, which servers now read too.
- **Test.** `TestRevocationOutlivesEveryDiskAndEveryProcess` is expected to fail.
  `TestRevokedOperatorCannotUseTheClusterThatAwaitsARestore` shows that the file works.
