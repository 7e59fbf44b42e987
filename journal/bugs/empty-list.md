# A member that was behind made a list come out empty

Date: 2027-01-08. Found by CI.

- **How it showed.** While leaders were killed and restarted, `tso status --json` once listed none of 60,000 tenants, and
  exited 0. A script that compares the list with its own records would take every tenant for deleted.
- **Cause.** When no leader answered within a second, a command took the first answer of any member. In that run the
  leader changed three times in the 2 s after `tso init`, so a follower could still lack that entry. The run's output
  was not kept, so this is inferred from its logs. A member that was down during the `init` gives the same result.
- **A wrong guess.** The first fix passed over members that had just restarted. But those read their catalog from disk,
  and real processes showed no empty list that way.
- **Fix.** Without a leader, the command asks each other member once, and takes the highest revision. `tso tenant list`
  and `tso group list` fail rather than print an unconfirmed empty list. `tso status` must still answer, since it says
  what the store waits for. So it can be behind if all the members in reach are, and is marked.
- **Cost.** Without a leader, a silent member adds 1 s to a status, or 3 s if the other members hear it.
- **Tests.** `TestWithoutALeaderAListComesFromTheFurthestMember`,
  `TestAMemberThatKnowsNothingYetGivesNoEmptyList` and
  `TestEveryListHasEachTenantOnceThroughMovesMergesAndChangesOfLeader`.
