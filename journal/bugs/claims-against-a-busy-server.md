# A few lost packets let a standby claim from a busy primary

Date: 2027-01-06. Found by a sweep of seeds.

- **How it showed.** `TestStallOfOneBusyServerBringsDownNoOther` failed under one value of `-sim.seed` in 150. A sound
  server lost groups to a claim, and the balancer then gave it nothing for 10 s, just when it was needed.
- **Cause.** A full port drops forwarded requests, and now and then a few in a row. The store
  [held such claims back](overload-looks-light.md) only for the busiest server, and only at 30% of bad renewals.
- **Fix.** Claims against a server that serves over 300 requests a second, with over a tenth of its renewals bad, must
  go on for a second (`noteClaim` in `core/store/health.go`).
- **Cost.** If such a primary is hidden indeed, its tenants wait a second longer.
- **Tests.** `TestClaimsAgainstABusyAndLossyPrimaryMustGoOnForASecond`, and the scenario.
- **What was left.** The scenario still failed under one seed in 150, for
  [another reason](all-servers-at-their-limit.md).
