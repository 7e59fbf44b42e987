# An old list of addresses stopped working after a restore

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** A list with one present member and three former ones is allowed. After a restore on the same
  machines, the new cluster had had only one of the four, so [callers with that list](stale-address.md) would wait
  for ever.
- **Cause.** A backup held the present members' addresses, and not the former ones'.
- **Fix.** It holds both, and the restored cluster counts them as its own. Until the restore it cannot, so the guide now
  says to give the servers the new members' addresses.
- **Cost.** A new field in a backup.
- **Test.** `TestRestoredClusterHasHadTheLostClustersFormerAddresses`.
- **Attacked.** An independent check took the fix out, and the test failed.
