# The status named no copy while the store waited on three old ones

Date: 2027-01-10. Found by [the check of recovery](../decisions/recovery-check.md) (KN14).

- **How it showed.** Three old copies of data directories stood beside a fresh one. The store waited, and `tso status` did not
  say why.
- **Cause.** The status comes from the member that knows most, which is the fresh one. The servers' marks vouched for its own
  copy, so it doubted none.
- **Fix.** The status and `/readyz` name the copies that the members' heartbeats say are in doubt. The rules of a restart are as they were.
- **Cost.** None.
- **Test.** `TestStatusNamesThreeOldCopiesBesideAFreshOne`, which now asks every member.
