# An independent check of quick restarts, blanket raises and the calls for snapshots

Date: 2027-01-10. Someone who wrote none of the changes from 39690a7c to 32786d49 read their Go code, recorded real processes under
faults, used the new features from the manual, and went through the tests that had changed. **No answer was wrong, and nothing crashed.**
The Helm chart, `tso node-zone` and the libraries for other languages were not checked.

## What was read

| change | how it could break a promise | found |
|---|---|---|
| no wait for leases | Something is answered on a lease alone. | Every answer waits for a round, in 0.3.0 too. |
| blanket raises | A server takes a ceiling that was not saved for its epoch. | An epoch that begins in the same entry gets as much. One that has ended is sealed. |
| brief deltas | A successor drops a seal that still holds. | The entry that names a primary also carries or unseals its transfers. |
| parked readers | A datagram that is already waiting wakes nobody. | The poller is level-triggered. |
| slowdowns | Members of two builds part. | Each effect on the catalog is gated. But see below. |
| repeats, watches | A call is refused, or kept, for good. | Both end within a second. |
| `--manage` | A stranger or a web page manages. | Nothing, by reading. |

Two changes clashed. Slowdowns rode only on a raise that listed a group, and a blanket raise lists none, so a calm cluster saved no
record. A scenario failed, and the author had fixed it within minutes.

## The record

The recorder is that of [the last check](busy-check.md), on three cores that other tests shared. It gained three things. *Restarts* are
mostly blackouts, old disks, and restarts of a member while a zone is killed, paused or cut off. In an *idle* run nobody calls for 6 s
of every 7. And each result of `NextAbove`, `Recent` and `Validate` is held against every value of its tenant.

| build | run | faults | answers with values | calls for snapshots | longest wait |
|---|---|---|---|---|---|
| 3a3e7581 | restarts | 45 | 881,985 | | 3.1 s |
| 3a3e7581 | restarts, six members, TLS, `--lease 3s` | 52 | 449,088 | | 2.9 s |
| 3a3e7581 | a roll, restarts, TLS | 44 | 1,088,305 | | 7.4 s |
| 3a3e7581 | idle, mild faults | 31 | 159,676 | | 2.0 s |
| 8e8bcede | all faults, six members, forwarders | 40 | 331,082 | 69,032 | 4.5 s |
| 35fb1064 | a roll, mild faults, forwarders | 68 | 802,673 | 169,067 | 3.0 s |
| 0c181de8 | all faults | 49 | 963,111 | 189,030 | 8.8 s |
| 0c181de8 | a roll, restarts | 47 | 739,014 | 168,988 | **28.2 s** |
| 57bae2ea | the same seed again | 30 | 939,129 | 208,485 | 8.1 s |
| 32786d49 | all faults, six members, TLS, forwarders | 27 | 857,534 | 179,508 | 3.0 s |
| 32786d49 | idle, restarts | 27 | 161,282 | 31,953 | 2.9 s |

A wait has no allowance for faults. The run with 28 s had two outages, of 19 and 28 s. In both, faults followed each other with under
5 s between, and a process took up to 2.3 s to start, so no service was owed. The store came back within 3 s of its members' last start.

- **`tso-lab chaos`,** six members, at 57bae2ea: 43 faults, 491,583 timestamps, no violation, and a slowest recovery of 3.5 s.
- **The outside check.** At 57bae2ea, shape 4, all six episodes held: `bare-restart`, `power-cuts`, `old-majority-forced`, `clock-doubt`,
  `ahead-failovers` and `upgrade-disks` from 0.3.0. At f5484c8e, shape 6+tls, `bare-restart`, `memory-store-behind`,
  `old-majority-clocks` and `old-majority-forced` held. `clock-stale-frozen` and `memory-leader` gave no wrong answer, but were twice too
  starved for their times to count. **`clock-doubt` broke promise 4d once,** at 10.0 s: a gRPC caller spent four timeouts of 3 s at
  silent members, which is a listed limit. The store's restart had taken 3.8 s.

## What refusing repeats costs

In the simulator, one client takes about 80% of a limit of 500 values a second, for 100 s. These are the longest waits.

| values in a call | 2% loss, before | now | 20% loss, before | now |
|---|---|---|---|---|
| 50 | 27 ms | 300 ms | 0.62 s | 2.5 s |
| 250 | 14 ms | 689 ms | 0.65 s | 3.0 s |
| 500 | 14 ms | 14 ms | 0.05 s | 5.3 s |

That is the [known cost](../bugs/repeats-paid-for.md), of up to a second for each reply that is lost. It adds up.
It has [since been cured](../bugs/repeats-paid-for.md#a-lost-reply-then-cost-a-second).

## As a user

Some 80 HTTP calls to an agent with `--manage`, and 16 forms of `tso events`, had ordinary slips. Each worked or named its cause, except
that a wrong path or method gets Go's bare 404 or 405. A server answers `DELETE /v1/tenants/ID` with that 404 too, which a control plane
could take to mean that the tenant is gone. The manual now warns of that.

## Tests that changed

| test | verdict |
|---|---|
| `…LengthenedInLostEntries…`, `TestPrimaryAnswersNothingOnTheLease…` | As strict on answers. Both fail if servers confirm nothing. |
| `…OnlyAnOverruledMemberKnowsOf…` | **It passed with that bug,** under 6 seeds of 6: the lease ran out first. Its primary now freezes, and it fails under 8 of 8. |
| `TestOneStallOfTheStoreSlowsNoLaterFailover` | **Its limit had risen from 55 ms to 75,** after a failure that nobody traced. It is 55 again; 20 seeds wait 44 ms at most. |
| two others in `waits_test.go` | Their limits rose by 5 and 10 ms on the day that they were written, along with a change of their load. |
| `TestLossyLeaderMakesWay…` | The same limit. It kills the true primary in 16 runs of 16. |
| `TestMemberThatCameLate…`, `TestBriefFreeze…`, `TestLargeCallProvesNoPath…`, `TestClientKeepsItsStream…` | Only the set-up differs. |
| tests of `Grantor`, and six planted bugs | They went with their code. The cap on a lease is still tested. |
| `TestGeneratedClientBehindHAProxyNeedsNoLogic` | Weaker, and rightly: no proxy can repeat a reply that has begun. The Python client repeats by status, so only the Go callers still test HAProxy's retries strictly. |
| the judges of lag, and of sockets | Stricter. |
| tables of `health`, and gathering at a busy server | They pinned rules that changed. |
| `lab/raw` | No kinder. It tells the core only what the library would have known, and calls are timed as before. |
| the rest | Moved, given new signatures, or only added to. Eight marks of known bugs went. |
