# A second `tso init` sent timestamps back

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A restart of the store had put the groups 6 s ahead. Every disk was then lost, every server
  stopped, and `tso init` was run again, as a deployment's script would. A tenant went back 5 s.
- **Cause.** Empty disks look like new ones, and a new cluster started at real time.
- **Fix.** `init` assumes what a restart does, that every group had reached the [horizon](../decisions/horizon.md), and starts above
  it. Waiting 6 s would have done as well, but would hold up every new cluster.
- **Cost.** A new cluster's timestamps start 6 s ahead, until the clock catches up. In its first second each group has
  31 million values.
- **Test.** `TestSecondInitSendsNoTimestampBack`, `TestInitStartsAboveAnyClusterWhoseTenantsWereNeverAdvanced`.
- **Attacked.** An independent check went through the bound, and saw the test fail without the fix. As after a restart,
  a group has little room in its first second: beside nineteen greedy tenants, a neighbour then waited 0.4 s in the
  simulator.

## What no design can fix

A tenant that was advanced, or whose cluster's clocks had jumped ahead, still goes back. Take two runs, in one of which
a tenant is advanced, and in both of which every disk and process is then lost. The new cluster sees the same in both,
so it starts at the same value, and the advance may have been to any value. The subtest "after an advance" shows it, and
is expected to fail.
