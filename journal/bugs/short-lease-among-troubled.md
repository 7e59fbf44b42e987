# One of many troubled servers was dismissed as if it had died alone

Date: 2027-01-09. Found by CI, when a change had reshuffled the scenarios.

- **How it showed.** `TestSilenceOfManyServersIsBorneAfterSignsOfAnOverload` failed under 5 seeds of 500, and under 2 at
  e7d5cee1. Six servers lost half of their grants and then stalled together, and one was dismissed within 0.1 s.
- **Cause.** That one had kept a lease of 30 to 109 ms, beside the others' 250 ms. It fell silent before they were
  overdue, so the allowance for quick dismissals seemed to cover it.
- **Wrong guesses.** That its view was stuck, and that the scenario's premise was at fault. Four changes to the scenario
  each left 1 to 5% of the seeds failing, and none was kept.
- **Fix.** If a doubted server was in trouble first, the other primaries in trouble count against the allowance.
- **Cost.** A troubled server that dies while three other primaries are in trouble is replaced after 0.9 s.
- **Test.** The same one, unchanged. It passes under those five seeds, and 196 others.
