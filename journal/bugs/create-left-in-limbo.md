# A restart left a tenant both unknown and existing

Date: 2027-01-09. Found by independent tests of the store and of the servers (ST9, SV1).

- **How it showed.** After a blackout during `create --above`, `tso get` denied the tenant, and `--must-be-new` found
  it.
- **Cause.** The restart put the offset in use, so no `Saved` entry followed, and only that entry made the tenant.
- **Fix.** The leader proposes `Saved` while a creation waits, which also mends a catalog that is in this state. From
  version 4 any entry makes the tenants whose offsets are in use.
- **Cost.** None.
- **Test.** `TestAbandonedCreateAboveIsFinishedAfterARestart`.
