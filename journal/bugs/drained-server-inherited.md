# A drained server inherited groups from a dead one

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Three servers had 90 groups, and one was drained. When a second stopped, the drained one took 33
  groups, though the third was healthy.
- **Cause.** A failover passes over a server that is *full*, which means that it leads a quarter more than an even share.
  The third server soon was, and the drained one, which led nothing, was not.
- **Fix.** A drained server never counts as having more room than the emptiest other candidate. It still comes before
  one that has failed lately or serves badly.
- **Cost.** The other servers carry all that the drain leaves to them. A log entry has a new effect.
- **Test.** `TestDrainedServerInheritsNothingWhileAnotherMemberIsHealthy`.
