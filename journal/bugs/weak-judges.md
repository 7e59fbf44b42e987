# Seeded runs judged less than was promised

Date: 2027-01-09. Found by two independent readings of the simulator (J34, J35, J36, V8).

- **How it showed.** A product whose every failover jumped by 3 s passed all seeds, and so did one whose timestamps lagged.
- **Cause.** The judge accepted any floor, and looked only ahead. The simulator's shell had not followed the real one
  when that gained batches, hang-ups and large messages. One fault had been narrowed to avoid a known issue.
- **Fix.** Seeded runs judge steps and lag, take the real shell's paths, and have that fault again.
  [The decision](../decisions/judges-of-seeded-runs.md) says what is still excused, and why.
- **Cost.** None to the product. Every seed now goes another way, so older entries' seeds no longer replay their finds.
- **Tests.** The planted bugs in `internal/lab/planted/time_bugs.go`, and `TestPromisesHoldThoughEveryLogAndDeltaIsLarge`.
