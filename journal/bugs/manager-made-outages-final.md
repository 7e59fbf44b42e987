# `--manage` gave final answers in passing states

Date: 2027-01-10. Found by the test of clients and connectors (CN4), and by those of cells, adoption and the field (CS7, AD12, FE6).

- **How it showed.** Before a restore, living tenants got 404. While a linked cell was paused, a create got 409, or 400
  with `above`. An agent of two cells gave up after 0.25 s, so with a cell 300 ms away it could create nothing.
- **Cause.** Any refusal of the store counted as final. `Router.Find` made an impatient call so as not to wait for a
  throttled tenant, and the router sheds those when a cell is slow.
- **Fix.** No call goes to a cluster until that has told the Go client whether it has some tenant, and only the Go
  client may say 404 or 410. Passing refusals are repeated, and end in 503. All that works with stores of 0.4.0. `Find`
  is no longer shed. Each cell has its own 64 turns, so calls that wait for one do not hold up another's.
- **Cost.** One more read at the store for each 404. The passing refusals of 0.4.0 are known by their words.
- **Tests.** `TestStoreThatAwaitsItsRestoreDeniesNoTenant`, `TestManagedCreationWaitsForALinkedCell`,
  `TestTenantsCellIsFoundHoweverSlowAnotherIs`.
