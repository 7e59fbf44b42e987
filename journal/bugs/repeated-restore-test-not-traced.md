# A scenario of a repeated restore failed under some seeds, on one build

Date: 2027-01-10. Listed under KN28 by the review of the known issues. **Not reproduced.**

- **How it showed.** [An earlier entry](../decisions/fourth-gains.md) says that `TestARestoreThatIsRepeatedWhileUnderWayPutsItsBackupInTheLogOnce`
  failed 4 seeds of 48 on one build. It names neither the build nor the seeds.
- **What was wrong with the check.** The scenario has a fixed seed, and ignores `-sim.seed`. So the 60 seeds that it later passed were one seed,
  and so were the first 1,200 of this search.
- **What was run,** with the seed made variable: 700 seeds on the present build; 96 each on 159d6021, bdc97298 and cedeb57f; and 48 each on
  a4e20816, 95321fa0, 3128db84, 302d1ab6 and 8e9314c9. None failed.
- **Change.** The scenario and its neighbours now follow `-sim.seed`. Their default seed is the same.
