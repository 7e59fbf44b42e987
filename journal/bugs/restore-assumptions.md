# A restore that is told something false goes back

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A tenant goes back if it was advanced after the backup and `--advanced-to` does not say so; if the
  old clocks were over 10 s ahead; or if the old cluster only seemed to have stopped.
- **Cause.** None of the three is in the backup, and no process that knows it can be reached.
- **Fix.** None exists. Take two runs that agree up to the backup, of which one then advances a tenant or has its clocks
  jump, and both lose everything. The new cluster gets the same file at the same time, so it starts at the same value,
  and the jump may have been of any size. Likewise an old cluster that is cut off looks the same as one that is
  destroyed. To stop it, every cluster would need the leave of something outside itself, whose loss would then be the
  same problem. So `tso restore` makes the operator state these things, and refuses when it can see that they are false.
- **Cost.** None.
- **Test.** `TestRestoreThatIsNotToldOfAJumpSendsNoTimestampBack` and
  `TestRestoreBesideAnUnreachableOldClusterSendsNoTimestampBack`, both expected to fail.
