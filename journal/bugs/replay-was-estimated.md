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
- **What stays.** A log that an earlier release wrote is as slow as it was, once: known issue O173.
- **Test.** `TestLogIsCompactedOnceItsEntriesHaveTakenASecond`.
