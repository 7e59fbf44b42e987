# Later marks still vouched for old copies

Date: 2027-01-09. Found by an independent reading of the fix for YR1 (ZR1, ZR2).

- **How it showed.** Two members started on old copies, beside a third that had died later, and two servers that had
  died in between. A tenant went back an hour.
- **Cause.** Marks were compared with the best log in reach, but the servers were counted by the copy's own catalog. And
  a later mark was ignored once enough others had come.
- **Fix.** Each member compares every mark with its own copy. A mark is of a committed entry, so most copies of a stopped
  store still pass.
- **Cost.** A moved store needed an operator if it depended on two members that had fallen behind, until
  [a later fix](lagging-copies-stopped-a-move.md).
- **Tests.** `TestServersThatOutlivedTheCopiesDoNotVouchBesideALaterLog`,
  `TestLaterMarkCountsAgainstCopiesThoughMostServersHaveVouched`, and the rules `own_copy` and `late_marks` in
  `spec/copies.pml`.
