# A restore was refused when the list of revoked keys was full

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** The store's list had 4,096 keys, and one more was in `revoked.crt`, as the guide advises. No backup
  could then be restored, so nobody was served.
- **Cause.** A restore adds the keys in the operator's and the member's files, and the sum was held to the list's limit.
- **Fix.** A restore may bring twice as many. To leave some out instead could let a revoked key back in.
- **Cost.** Such a cluster takes no revocation by command until enough entries have expired, as before the restore.
- **Test.** `TestRestoreTakesTheKeysThatAFullListHadNoRoomFor`, in `./internal/core/catalog`.
