# A restore went ahead when it could not tell, or after its command had died

Date: 2027-01-09. Found by an independent search for wrong answers in 0.3.0.

## How it showed

| case | showed | now |
|---|---|---|
| A path dropped packets over 1,200 bytes, so a serving cluster's status was lost. Calls went back 2.8 s. | 3 of 3 | held |
| Two members of a cluster that 0.2.0 had restored started 7 s into the wait. Both clusters then served. | 4 of 5 | held |
| The new store formed during the upload, and the operator's machine then lost power. The restore took effect. | 3 of 5 | no effect |

## Cause

The restore went ahead unless something stopped it. The store ended the wait by itself, and the command had to object in
time. A look had "unrelated" as its default, so every error passed. Six earlier fixes each mended one way of being late:
[a far cluster](far-old-cluster.md), [a silent machine](silent-member-hid-the-old-cluster.md),
[a lost cancellation](restore-outlived-its-command.md), [a paused member](restore-outlived-its-deadline.md),
[a late objection](restore-called-off-too-late.md) and [an election](restore-missed-a-released-cluster.md).

## Fix

Both defaults are turned round. `spec/goahead.pml` has eight rules, and fails without any one.

- **Nothing is restored without a go-ahead.** The leader stages the file, waits, sees an entry commit, and says that it
  is ready. The command then looks afresh, checks the receipts and the servers' files, reads the leader's clock, and
  sends a go-ahead that expires by that clock after 1 s and two round trips. The leader's core checks that as it
  proposes. This alone mends the third case, and the file is now sent once, not twice.
- **Only an answer decides a look.** Where no connection can be made, nothing is taken to run. Whatever takes one holds
  the restore until it has shown itself harmless, even if it vanishes, since it may have served until then. This alone
  mends the first case; the second needs both. The way out is `--gone ADDRESS`, which no positive finding obeys.
- **"No groups" counts only from a leader.** In the second case, one of the two members had not yet applied its
  cluster's restore, and said that it was empty. The old code, and the first patch, took that for a decision.

While there, `--advanced-to` came to refuse a time in nanoseconds without `--force`, as other commands do.

## What lost

- **A patch** that made a failed status undecided, and gave the early deadline to a forming store too. It passed two of
  the three cases, and left every look that outlasts the wait.
- **The call's own deadline as the go-ahead's life.** It counts from when the member reads the headers, so a paused
  member stretches it. It must also cover an upload of any length.
- **`--overrule` as the way out.** An operator gives that for leftover servers, and would pass every doubt unseen.
- **Holding at a silent address.** A machine that is off is silent, and that is the usual disaster.

## Cost, and what is left

- A paused old member, a proxy with nothing behind it, another authority's process, or a name server that is down now
  holds a restore for 12 s, which then asks for `--gone`. Four tests restored beside such things, and now give the flag.
- The first look takes no time where connections are refused; it took 3 s. The last takes up to 4.5 s where machines are off.
- An entry that has been proposed can commit later, if disks or members stall just then. No protocol closes that gap: the
  last entry always has it. The command says so if it fails after its go-ahead.
- The command of 0.3.0, and a gRPC caller that does not set `awaits_go_ahead`, are served as before. At members of 0.3.0
  this command holds back the end of the file instead, which has no expiry.

## Tests

`TestEveryFaultOfEveryCallOfALookHoldsTheRestore` (54 cases), `TestWhatVanishesUnexplainedHoldsTheRestore`,
`TestMemberThatMayLagBehindARestoreHoldsAnother`, `TestRestoreIsHeldByALookThatOutlastsItsWait`,
`TestStoreRestoresNothingWithoutAFreshGoAhead`, `TestLeaderProposesNoRestoreAfterItsGoAheadHasExpired` and
`TestNothingHoldsARestoreWhereNoMemberRuns`.
