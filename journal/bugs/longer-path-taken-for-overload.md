# A standby took a longer path to the store for an overload

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A near member died, so that every majority included one that was 120 ms away. Clients that could
  reach only one idle server then waited for up to 19 s. An independent tester found it, in the first fix for
  [the lasting overload](lasting-overload.md).
- **Cause.** A server counted as overloaded while its rounds were much slower than its quickest, and then forwarded only
  50 copies a second. It took hundreds of rounds to get used to a longer path.
- **Fix.** Slow rounds no longer limit the copies. Only a server that has no lease, and whose forwarded requests go
  unserved, refuses any.
- **Cost.** In an overload, only the clients' own rations bound the copies.
- **Test.** `TestStandbyWhosePathToTheStoreGrowsLongerForwardsEveryCopy`, in `internal/core/server`.
