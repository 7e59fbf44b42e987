# After small commands on large groups, a blackout lasted 19 s

Date: 2027-01-09. Found by an independent test of the servers (SV6).

- **How it showed.** Five groups had 230,000 tenants each, and 12,000 more were created one by one. After a blackout,
  each member spent 11 to 15 s replaying its log, and nobody was served for 16 to 19 s.
- **Cause.** The log was compacted by an estimate of its commands' work, which counted only the tenants and groups that
  they name. A creation also copies its group's list. Merges, drains and failovers were not counted at all.
- **Fix.** The member times each entry that it applies or replays, and compacts once they add up to a second. The
  estimate is gone. To add the copies to it would have left every other kind of work to be found.
- **Cost.** The core is given a clock for this one purpose, and the simulator gives it none. A member that is short of
  CPU compacts more often.
- **A log of 0.2.0** was still as slow, once (O173). So a long list is now cut into parts of 512 tenants when it is changed, and a
  change copies only those that it touches. 16,000 creations in a group of 230,000 took 11.1 s, and now take 1.0 s.
- **What stays.** A log of 0.1.0 that is full of deletions of random IDs. A hundred of 4,000 IDs each took 11.9 s before, and 11.4 s
  after, on a busy machine. That time goes mostly to the tree of tenants, where each ID is in another leaf.
- **Tests.** `TestLogIsCompactedOnceItsEntriesHaveTakenASecond`, `TestSmallCommandOnAHugeGroupCopiesLittleOfIt`.
