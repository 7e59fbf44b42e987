# Checking the checker

Date: 2027-01-04

- **Problem.** Every test ends in one checker, `internal/lab/history`, so a mistake there would hide every other. It was
  compared only with a second reading of the promises by its own authors.
- **Choice.** Compare it with Porcupine, an independent checker that works by another method.
- **Deciding figure.** The two agree on all of 20,000 histories. Each of eleven broken checkers disagrees within the
  first 40.

---

**Choice.** Compare it with [Porcupine](https://github.com/anishathalye/porcupine), which searches for an order of the calls in which
a one-at-a-time oracle could have given the same answers. It shares neither code nor method with our checker, which sorts by
value. Porcupine cannot replace ours (reasoned): its search can take exponential time, and a benchmark has millions of calls.

**The histories** have 2 to 12 calls of up to three tenants, on a coarse clock so that many times are equal. Values lie near 0, 2⁶³ or
2⁶⁴. Up to four calls are then changed: duplicated, overlapped, reversed, made to touch, given to another tenant, or left unanswered.

| checker | histories | result |
|---|---|---|
| `history.Check` | 20,000: 10,197 clean, 7,625 with a duplicate, 2,178 backward | agrees on all |
| eleven broken checkers | the same | each disagrees within the first 40 |
| `fleet.Merge`, with three clocks known to 1 ms | 200, of which 89 are clean | agrees on all |
| the same, with clocks known to 1.5 s | those 89 | invents no violation |
| the fleet's sampler, at every size of sample | the clean ones of 2,000 | invents no violation |

Poor clocks and samples may miss a violation by design, so only one direction is compared for them. No checker had to change.
