# A server was revoked for an overload that all servers shared

Date: 2027-01-06. Found by a sweep of seeds.

- **How it showed.** `TestStallOfOneBusyServerBringsDownNoOther` failed under about one value of `-sim.seed` in 150. A
  server that had inherited a stalled one's groups was revoked too, just after the balancer had relieved it.
- **Cause.** The store replaces a server that does worse than the others for 2 s, if it serves no more than a healthy
  one, since load cannot then be the cause. But every port was full, and even the best server lost a seventh of its
  grants. All served what their ports let through, so chance decided who served more: 618 requests a second against 631.
- **Fix.** While even the best server loses over a tenth of its grants, one that serves over 300 requests a second gets
  3 s more, in which the balancer can relieve it (`patienceWith` in `core/store/health.go`).
- **Cost.** If all servers are lossy, and a busy one's link is far worse, it keeps its groups for 5 s instead of 2.
- **Tests.** `TestBusyServerIsLeftToTheBalancerForATimeWhileAllServersLoseGrants`, in `./internal/core/store`, and the
  scenario.
