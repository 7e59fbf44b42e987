# Deletions share a seal

Date: 2027-01-08

- **Problem.** A group is the source of one transfer at a time, so each deletion of one of its tenants waited for the
  primary to confirm the one before.
- **Choice.** The deletions that are queued for a group when its turn comes are sealed together, by one entry. None joins
  an earlier entry's seal, which the primary may have confirmed already.
- **Deciding figure.** Ten deletions in one group take two confirmations, where they took ten.

---

To the primary this is one seal of several tenants, as when one command names them all, so the models need no new rule.
Each deletion keeps its own transfer and outcome. Merging them into one transfer was not tried, since a transfer has room
for only one request.
