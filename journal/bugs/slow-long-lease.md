# Two failovers under a long lease were slower than they had to be

Date: 2027-01-06. Found by a review of the tests that came close to their limits.

- **How it showed.** Under `--lease 3s`, `TestLateTheStoreWorksOverSlowPaths` took 8.7 to 9.2 s of its 10.
  `TestMostServersAndThenTwoSuccessorsDieWhenTheAllowanceIsSpent` took up to 6.94 s of its 7, depending on the seed.
- **First cause.** A member suspects a server after nine tenths of its lease, so that the first step of the revocation
  is in the log when the lease ends. That step takes three round trips between the members. At 550 ms each, it ended a
  second after the lease had.
- **Second cause.** A server cuts its lease to 1 s when it knows of a failure, since it may be the next to fail. It
  knew of a primary's silence only once a second request had come for that primary. Clients back off, so that could
  take 2 s or more. Meanwhile it took grants of 3 s, which had to be waited out when it died as a successor.
- **Fix.** A member takes three times its [distance](far-members.md) off the silence that it bears, but bears half
  of the lease at least (`silenceBorne` in `core/store/health.go`). Leases of up to 1 s are left alone. And one request
  that has waited 700 ms for a silent primary is enough for a server to cut its lease.
- **Safety** does not rest on either. A revocation still waits out every grant.
- **Cost.** With members 500 ms apart, `--lease 3s` rides out a stall of 1.5 s, where it was 2.6 s. A primary's stall of
  about a second now cuts its standbys' leases for 10 s, even if it is asked only once.
- **What is left.** With every path at 550 ms, the successor knows of its groups after 5.2 s, where it was 6.2 s. The
  client then takes 1.5 to 3.2 s more to find it and be served.
- **Tests.** `TestMembersThatAreFarApartRevokeAServerWhileItsLongLeaseRunsOut` and
  `TestStandbyShortensItsLeaseThoughOnlyOneRequestFindsThePrimarySilent`, in `./internal/lab/sim`.
