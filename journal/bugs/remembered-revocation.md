# Servers that remembered another cluster's revocation dropped every datagram

Date: 2027-01-09. Found by an independent test under stress (SX2).

- **How it showed.** A new cluster was set up on the machines of one that had revoked a server. Go clients fell back to
  streams, and where TCP was blocked nobody was served.
- **Cause.** A process takes no secret from a member whose list lacks a revoked key that knew secrets. Servers counted
  the keys of every cluster that they remembered, which the new members would never list.
- **Fix.** A remembered key is refused, but withholds no secret. If it is this cluster's, the members say what it knew.
- **What remains.** A process's key that is only in a server's own `revoked.crt` still withholds secrets, since its
  thief may know them. The server's log now says to revoke it in the store.
- **Cost.** None.
- **Tests.** `TestServersThatRememberAnEarlierClustersRevocationTakeDatagrams`,
  `TestAKeyOfAnotherClusterIsRefusedAndWithholdsNoSecret`.
