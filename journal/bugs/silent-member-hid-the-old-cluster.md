# One silent machine kept a restore from seeing the old cluster

Date: 2027-01-09. Found by an independent test of the operator's tools (DA6).

- **How it showed.** Three old members started 7 s into a restore's wait, and served. The fourth's machine dropped all
  packets. The restore was not called off.
- **Cause.** Each look for the old cluster reported only once every address had answered or timed out.
- **Fix.** Once a member is found, the rest have 0.25 s.
- **Cost.** The refusal may not name every old member that runs.
- **Test.** `TestRestoreFindsAnOldMemberWithoutWaitingForASilentOne`.
