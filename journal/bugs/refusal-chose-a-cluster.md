# A refusal made a new server choose another cluster

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** One address on a new server's list had passed to a server of another cluster, which shared the
  authority and had once revoked a key. The new server chose that cluster at once, and was certain of it. It would join
  if a member of that cluster was on its list too, and otherwise renewed in vain until it chose again.
- **Cause.** Such a server refuses every request of a server that has no view, without looking at it. The new server
  took every verdict but "wrong cluster" to mean that the cluster [has had the address](stale-address.md).
- **Fix.** Only a redirect means that, as in the Go client. Other verdicts count as silence.
- **Cost.** None.
- **Test.** `TestRefusalDoesNotSayThatAClusterHasHadAnAddress`.
- **Attacked.** An independent check took the fix out, and the test failed.
