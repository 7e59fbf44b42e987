# An outage could give a permanent error

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** If another cluster answered at every address that a Go client knew, its calls failed at once with
  `ErrWrongCluster`, though its own cluster might only be down. The simulator's judge excused that. gRPC and TiKV's
  clients got an error that is not retried from any one such address.
- **Cause.** The client took that for proof of a restore.
- **Fix.** Calls wait until their context ends, and the error then wraps `ErrWrongCluster` too. Over gRPC the refusal is
  `UNAVAILABLE`. The judge's excuse is gone.
- **Cost.** After a restore, an old client's calls fail only at their deadlines.
- **Tests.** `TestAnotherClusterAtOneOfTheStoresAddressesFailsNoCallWhileTheRealStoreAnswers`,
  `TestOnlyRefusalsThatCanPassAreWordedForARetry`.
- **Attacked.** An independent check took out each half of the fix, and its test failed.
