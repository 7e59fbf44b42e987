# Four small models, not one

Date: 2027-01-04

- **Problem.** The lease, the clock check and the transfer depend on fine print, and tests only sample schedules. We
  wanted every schedule searched, within about two minutes of CI.
- **Choice.** Several small models for the model checker Spin, and not one of everything.
- **Deciding figure.** One combined model was given up at 18.9 million states. Split in two, it had 0.36 million in each
  half.
- **Superseded in part.** There are more models now, and more rules. [spec/](../../spec) lists them.

---

**What was tried.** States are Spin's counts. "Stopped" means that we gave up on the search there.

| model | states | time |
|---|---|---|
| frozen clock, clock check and three members together | over 18.9 M | stopped at 38 s |
| split: three members with confirmed requests; one member with the clock check | 0.36 M each | under 1 s each |
| transfer, keeping the log so that a server can lag; 2 operations, 1 revocation | 1.18 M | 3 s |
| the same with 2 operations, 2 revocations | over 10 M | stopped at 29 s |
| no log: each of two requests copies one view and uses it at any later time; 2 and 2 | 4.5 M | 21 s |
| and requests are sent only at the two moments that matter; 2 and 2 | 1.42 M | 4 s |
| the same with 3 operations, 2 revocations (kept) | 7.85 M | 21 s |

One model of everything was not tried: a part of it was already too large. The models meet at one sentence, "nothing is
given to a request sent after `Revoked`". Bitstate hashing would fit more, but cannot say that it missed nothing.

**Only clients judge.** An assertion such as "the old primary has stopped" would be cheaper, but is false of a correct
system: a paused primary may answer long after its successor began, if the request is older still.

**Dropping rules tests the model too.** At first, dropping `saved_ceiling` found nothing in 30 s: the model could pass
the ceiling only by counting, and two requests are too few for that. Letting the wall clock carry the allocator past it
mended the model. All 34 rules now give a counterexample. No model found a fault in the rules themselves.
