# A restore missed an old cluster that was far away

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A restore is refused while a member of the backup's cluster answers. With that cluster healthy, and
  250 ms from the operator under TLS, the restore went ahead. Two clusters then served each tenant, and timestamps went
  back by 2.7 s.
- **Cause.** The restore asked each old member for a whole status, within 3 s. That is a call to the leader, another to
  any member, and a check of revoked keys, each on a new connection. A timeout counted as "stopped".
- **Fix.** It makes one short call at each address, and reads the cluster's ID from the answer. A call that is under way
  has up to 10 s.
- **Cost.** A restore takes up to 7 s longer if an old address is silent. A thief with a revoked member's key, at such an
  address, can block a restore unless the key is in the operator's `revoked.crt`.
- **Test.** `TestRestoreFindsAnOldClusterThatIsFarAway`.
