# A drain succeeded, and had moved nothing

Date: 2027-01-09. Found by an independent test of the store (ST10).

- **How it showed.** The store restarted during `tso server drain`. It printed "drained", and the server led all its
  groups.
- **Cause.** After a restart no group has a primary, so each transfer found nothing to do. The server took its groups
  back.
- **Fix.** From version 4 a drain also moves vacant groups, and goes on while any is left (`core/catalog/drain.go`).
  Below that, the leader withholds the success and begins another drain.
- **Cost.** With no other server up, such a drain waits 30 s before it fails.
- **Test.** `TestDrainOutlastsARestartOfTheStore`, `TestRetryOfADrainThatARestartHasCutShortMovesTheGroups`.
