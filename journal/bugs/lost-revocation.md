# A revocation is lost with every copy of the list

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With every disk emptied and every process restarted, a revoked operator ran `tso init`.
- **Cause.** Without `revoked.crt`, each process then had the state that it would have if nothing had been revoked.
  Servers have since been given files that list the keys, but no member took a server's word. A review of the known
  issues at e7d5cee1 pointed that out.
- **Fix.** Servers send those keys to a store that has no groups. It takes no command from a key that one of them lists,
  and its leader revokes those that two list. One server may be a thief, which can only make an operator use a new
  certificate. A store that has groups takes no server's word, or two stolen keys could end it.
- **Cost.** Two servers' keys can revoke any key in a store that has no groups. Such a store can be wiped at no loss.
- **What no design can fix.** With the servers' files lost too, the first cause stands. A key that one server alone
  lists looks like a thief's lie about an honest operator.
- **Test.** `TestRevocationOutlivesEveryDiskAndEveryProcess`, `TestOneServersFileHoldsUpAKeyOnlyUntilTheStoreHasGroups`
  and `TestRestoredStoreKeepsARevocationThatOnlyTwoServersRemembered`. `TestRevocationOutlivesTheServersFilesToo` is
  expected to fail. `TestRevokedOperatorCannotUseTheClusterThatAwaitsARestore` shows that `revoked.crt` works.
