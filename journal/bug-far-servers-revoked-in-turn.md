# Servers that are all far from the store are revoked in turn

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it showed.** All three servers had round trips of 1.8 or 2.4 s to the store, and nothing failed. The store kept
  revoking them as "far worse than the others", at worst one every 3 to 4 s. In four runs of eight, on a very busy
  machine, a tenant went unserved for 14 to 30 s. At round trips of up to 1.2 s, the longest gap was 5.1 s. In the
  simulator, a command starts the cycle under some seeds.
- **Cause,** from reading the code. `behindLimit` is a fixed second, which is less than the round trip. So any change to
  the catalog makes a far server's view seem behind, and `failing` calls that server useless. Its revocation and its new
  registration are changes too, so the next server follows.
- **Left to try.** Add a server's round trip to `behindLimit` and `raiseTimeout`. Or revoke no server for lagging unless
  a live one lags less.
- **Test.** `TestServersThatAreAllFarFromTheStoreAreNotRevokedInTurn`, in `./internal/lab/sim`, counts the
  revocations, since a call is late only in some runs. It fails under three seeds of the first six, the default among
  them, so it runs only with `-knownbugs`.
