# A burst over a limit on values becomes a long debt

Date: 2027-01-09. Found by an independent test of the clients (DB1). **Open.**

- **How it showed.** Under `--values 100`, one client made 200 to 400 calls a second for 15 s. Another client of that
  tenant was refused for 13 to 31 s in a row, much of it after the burst. The limit held on average.
- **Cause.** A client asks for a tenant's whole backlog in one request, and a primary serves a request of any size once
  the debt is under a second. Each wait makes a larger backlog, and so a longer wait.
- **Not chosen.** The client could halve its request at each refusal. But a refusal does not say which limit was met, and
  under `--requests` smaller requests would starve a tenant that is served today.
- **What is left to try.** Let the refusal say how many values the tenant may take, and let a request say that it can be
  cut short. That changes the protocol. No fix has been tried.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestBurstOverALimitDoesNotStopItsTenantForLong` is expected to fail.
