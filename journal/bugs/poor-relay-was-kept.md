# A client kept a relay that served only some of its tenants

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A client with 2,000 tenants reached one far server of ten, and then a near one too. It kept the far
  one as its *relay*, the server that forwards for it, and most of its callers waited for the 55 s watched.
- **Cause.** [An earlier fix](relay-waited-for-tokens.md) kept any relay that had lately given values, to whichever
  tenant.
- **Fix.** A relay has that protection only for its first 3 s. After that, a server that serves a tenant which is still
  searching replaces it.
- **Cost.** While tenants search, the relay can change every 3 s, and they then queue again.
- **Test.** `TestRelayThatServesOnlySomeTenantsIsReplaced`.
