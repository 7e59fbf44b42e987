# A stale list exited 0

Date: 2027-01-09. Found by the review of 0.2.0's known issues (J6).

- **How it showed.** With no leader, `tso tenant list --json` listed a deleted tenant and left out a confirmed one. Only
  stderr warned.
- **Cause.** Every read fell back to one member after a second, as `tso status` must.
- **Fix.** Every list and `show`, `events`, `top` and `upgrade status` wait for a leader until `--timeout`, and then
  fail. `--stale-ok` gives the old answer, marked in its JSON. `tso status` is unchanged.
- **Cost.** A script that lists during an outage needs the flag.
- **Test.** `TestEveryViewSaysWhenNoLeaderHasConfirmedIt`.
