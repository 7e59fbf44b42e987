# An agent answered under the ID of a cell that it lacked

Date: 2027-01-10. Found by the second test of clients.

- **How it showed.** A caller named a third cell once, while one of the agent's two had yet to answer. From then on it
  got the first cell's timestamps and bounds under that ID, an hour back.
- **Cause.** The agent asked whether the ID was of any linked cell, and remembered the answer for good.
- **Fix.** That question is gone. The ID must be that of a neighbor whose addresses are those of a cell which has yet to
  answer.
- **Cost.** A store of 0.4.0 gives only its neighbors' founders. So a restored cell's present ID is then accepted only
  once that cell answers.
- **Tests.** `TestStoreAccountsForASilentCellsIDOnlyIfTheClientWasGivenThatCell`.
