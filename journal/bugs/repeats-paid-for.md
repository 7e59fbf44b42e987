# A limited tenant paid for every repeat of a slow request

Date: 2027-01-10. Found by [the outside check](../decisions/outside-check.md) (EB1).

- **How it showed.** After a pause of all servers, a client within its limit once waited 25 s. A standby had added 14 of
  its repeats up to one request, and the primary charged that several times: 600,000 values in 80 ms.
- **Cause.** Nothing told a repeat from a new request.
- **Fix.** A repeat has a flag. For a tenant with a limit on values, a primary or a forwarder takes a client's repeat only
  once the limit has made up for the request before it, or after a second. A request that got no values holds none
  back. From version 5, a forwarder passes the flag on with the client's tag, so the primary knows a copy too.
- **Cost.** A limited tenant's call whose reply is really lost waited up to a second longer, until the change
  below. There is no new threshold. The rule only refuses, so it cannot break the order, and has no model.
- **Tests.** `repeats_test.go` in `core/server`, `TestLimitedTenantPaysOnceForACallThatIsRepeatedWhileItIsParked` and
  `TestForwarderDoesNotAddUpALimitedClientsRepeats`. All fail without the rule. The outside check's episode was not run.
- **Still open.** Clients of 0.3.0 have no flag. A forwarder that combines several clients speaks in its own name, so
  their calls can be paid for once on each path. Values that were sent and lost are paid for again (L49).

| also considered | why not |
|---|---|
| A repeat is free | A client could call every request a repeat, and have no limit. |
| The repeat gets the first request's values | It may be for later calls too, and two clients may share a tag. That would break the order. |
| The repeat takes the first request's place | Repeats come every 200 ms, so a slower round would confirm none. |
| Space a tenant's repeats, whoever sends them | After an outage its clients would be served one at a time. |

## A lost reply then cost a second

[A later check](../decisions/restart-check.md#what-refusing-repeats-costs) showed that those waits add up.

- **Cause.** A server cannot tell a repeat that crossed its answer from one whose answer was lost. The client can.
- **Fix.** A refusal has the flag *answered* if the earlier values have left. If one more timeout does not bring them, the
  client asks once without the flag *repeat*. That request is charged like any other, so no flag gets round a limit, and
  it gets new values. A forwarder whose calls are one client's repeats passes the refusal on, since the values may have
  gone another way. Only a limited tenant is ever refused so. The order does not depend on it, and there is no model.

`TestLostReplyCostsALimitedTenantLittleTime` takes 400 of a limit of 500 values a second, for 100 s. Each cell has the mean
wait and the longest, in ms. The first two columns are over 4 seeds (2 if forwarded) and give the range of the longest.
The last is over 24, and gives the median and the worst.

| values, loss | no repeat refused | refused | refused, with *answered* |
|---|---|---|---|
| 50, 2% | 1.6; 14 to 26 | 4.4; 147 to 323 | 1.9; 53, 79 |
| 250, 2% | 1.9; 14 to 26 | 18; 524 to 1,195 | 2.0; 28, 57 |
| 500, 2% | 1.8; 13 to 37 | 38; 1,047 to 1,158 | 1.9; 27, 81 |
| 50, 20% | 20; 621 to 848 | 156; 1,394 to 2,952 | 25; 648, 1,368 |
| 250, 20% | 14; 446 to 450 | 227; 1,877 to 3,121 | 21; 503, 1,128 |
| 500, 20% | 14; 250 to 649 | 405; 3,144 to 4,922, and one run failed | 20; 262, 1,048 |
| 250, 20%, forwarded | 150; 1,271 to 1,675 | 949; 3,503 to 4,814 | 182; 1,102, 2,246 |

Without the flag, the test fails in every row but the first. It judges the mean, since the longest wait depends on one run of losses.

| also tried or considered | why not |
|---|---|
| Ask again as soon as the refusal comes | It saves a timeout: the means at 20% were 14 to 21 ms. But a refusal can overtake the values. Under 1 seed of 24, a forwarder dropped them, and its tenant paid twice. |
| Keep the backoff after the refusal | With that variant, the means at 20% were 27 to 34 ms, against 18 to 20. |
| Refuse only while the earlier request is parked | Not built. A server that runs in bursts answers it while repeats are still queued, and would charge one in each round. |
| Savings pay for repeats, but debt does not | Not built. Repeats would use up the savings that an outage's backlog needs. |
