# A limited tenant's backlog is served in portions

Date: 2027-01-10.

**Problem.** A primary lent a request of any size, and a client asks for all its waiting calls in one. After a burst at four
times its limit, a tenant got nothing for 32 to 40 s (DB1). After a pause of its agent it waited 23 s (DB2).

**Choice.** A request says what it is for, and `allowance.go` in `core/server` has one rule for each kind.

| request | beyond what the tenant has |
|---|---|
| one call | lent, and the tenant waits, as promised |
| several calls | refused, with an offer of a quarter of what is left |
| not stated, from a client with a tag; or a lost call | a deferred loan: repaid from what goes unused, and one at a time |

The rule only refuses, and a request still gets all its values or none. So it cannot break the order, and has no model.
Older servers ignore the new field, and the offer travels between servers in `Max`, so it needs no cluster version.

## Other options

| option | why not |
|---|---|
| Serve part of a request, and say how much | It saves a round trip for a throttled tenant. But a hop that missed the count would give out values that were never issued. |
| Never lend, and refuse a call above the allowance | One large call must be served whole. |
| Make every loan deferred | Simpler, and small calls would never wait. But a tenant of large calls is promised to wait until it has paid. |
| Refuse what an older client asks beyond the allowance | Its one large call looks the same, and might never be served. |
| Halve the request at each refusal, with no offer | Under `--requests 1` there are four refusals to each success, so requests would shrink to one call. |

The pardons after a revocation and the refund of unconfirmed values stay. One large call can still leave hours of debt.

## Which calls get the portion

In the simulator, under a limit of 100, four seeds each. *After* is the longest wait of calls at 40 a second that follow a
burst of 400 a second. *Turns* is that of 300 callers that each call again at once, who would wait 3 s in strict turn.

| rule | after, three clients | turns, three clients |
|---|---|---|
| oldest first (not run) | up to the burst's timeout | 3 s |
| newest first if that reaches an older call; offers of a half | 8.7 to 9.2 s | over 10 s in 4 of 4 |
| the same; offers of a quarter, and pauses of 150 to 200 ms | under 1 s | over 10 s in 1 of 4 |
| newest first while recent portions exceed new calls by a margin | under 1 s | under 10 s in 4 of 4 |

The wrong guess was that halves are fair. Clients that are refused together pause together, two take a half each, and the
third gets nothing, every time. One cycle was also too little evidence: callers in a loop then looked like a burst that had
ended whenever an offer was larger than the last, so the oldest calls got only the small offers.
