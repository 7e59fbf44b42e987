# The upgrade step for a program with an old `admin` did not work

Date: 2027-01-10. Found by the test of operators' tools (OT5).

- **How it showed.** After a cluster of 0.3.0 had rolled to 0.4.0, three kinds of create were refused. The changelog said to set
  `Force`, and a program that linked `admin` of 0.3.0 was refused all the same.
- **Cause.** That release's `CreateTenants` never sends `Force`. The step had been tried only with the new package.
- **Fix.** The steps of an upgrade say to rebuild such programs first. The guards stay for every caller, since
  [to spare old ones](../decisions/floor-at-five.md) would bring back the slips.
- **Cost.** None beyond that rebuild.
- **Test.** By hand, on real processes: the program that showed it, rebuilt with this release's package, makes all three creates
  under 0.3.0, and again after the cluster has rolled to 0.4.0, been finalized, and rolled to this build.
