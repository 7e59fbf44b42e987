# A restored server could stay out of service

Date: 2027-01-05. Found by a sweep of the simulator's seeds.

- **How it showed.** In seeded runs that copy servers' memories, a tenant went unserved for 10 s, or for good, after its
  only reachable server was restored from a snapshot. The original had completed no round since the snapshot.
- **Cause.** Only a completed round or an accepted link showed that a server had gone back. Without one, a member went
  on from the latest view that the original had reported, and sent changes that the copy could not apply. Or it took the
  copy's renewals for late ones, and answered none.
- **Fix.** A member goes by the view in the latest renewal. After a second without a new round, it answers a renewal of
  an earlier round with the latest that it has seen, and a server that has begun no such round registers anew.
- **Cost.** A grant grows by one field.
- **Tests.** `restored_early_test.go` in the simulator.
- **Attacked.** An independent check read the code, and found no way to confirm two copies: the new answer grants
  nothing, and a member's record of a server's view decides no grant and passes no fence. Both tests fail without the
  fixes.
