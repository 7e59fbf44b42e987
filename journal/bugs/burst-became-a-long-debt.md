# A burst over a limit on values becomes a long debt

Date: 2027-01-09. Found by an independent test of the clients (DB1).
Seen again by a check of a record against every promise (RE7). Fixed on 2027-01-10.

- **How it showed.** Under `--values 100`, one client made 200 to 400 calls a second for 15 s. Another client of that
  tenant was refused for 13 to 31 s in a row, much of it after the burst. The limit held on average.
- **Cause.** A client asked for a tenant's whole backlog in one request, and a primary served a request of any size once
  the debt is under a second. Each wait makes a larger backlog, and so a longer wait.
- **Not chosen.** The client could halve its request at each refusal. But a refusal does not say which limit was met, and
  under `--requests` smaller requests would starve a tenant that is served today.
- **Fix.** A request says whether it is for one call or several. Several are never lent: the refusal offers a
  [portion](../decisions/portions.md), and the client asks for that. A forwarder's combined requests had the same fault,
  under `--requests` too.
- **Cost.** Two bits of a request, and four bytes of a refusal. A throttled client sends two requests in each pause, of
  which one is free. A client of 0.4.0 still waits for its own backlog, but stops no other.
- **Tests.** `TestBurstOverALimitDoesNotStopItsTenantForLong`, `back_within_limit_test.go` beside it, and
  `allowance_test.go` in `core/server`.

## Two regressions

Both were found by the test of that fix.

- **ZA5.** A large call left a debt of 4 s, beside calls at 75% of the limit. The oldest of those then waited over 10 s, since
  the newest went first. Calls that have been offered nothing for a second now keep their turns. A brief burst beside such a
  load starved likewise. So the oldest also go first once they have waited 5 s, if that still serves all within 10 s. New calls
  can then wait for some seconds. Tests: `TestCallsThatALargeCallsDebtHasStoppedKeepTheirTurns`,
  `TestBriefBurstBesideASteadyLoadIsServedInTime`.
- **ZA6.** Beside a caller that took all it could, an agent of 0.4.0 never got a second large call: nothing went unused, so its
  deferred loan stayed. A request that waits for that loan now has up to half of the limit repay it. Test:
  `TestOlderClientsLargeCallIsServedBesideACallerThatTakesAll`.
