# The store's last resort was often a server that the client could not reach

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** `TestStoreNamesALiveServerThoughManyHaveJustDied` failed under 10 of 400 values of `-sim.seed`.
- **Cause.** A client that none of its group's servers answers asks the store, which names some other server to forward
  for it. The store drew that server from all of them, the group's own included, so a small fleet wasted most draws.
- **Fix.** The draw leaves out the group's servers. It costs nothing.
- **Test.** `TestLastResortIsAServerOutsideTheRoute`.
