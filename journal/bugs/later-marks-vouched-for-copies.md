# Marks that showed copies to be old vouched for them

Date: 2027-01-09. Found by an independent test of the fixes to restores and copies (YR1).

- **How it showed.** The members' directories were copied. Later two of three servers died, and a tenant was advanced.
  After a blackout the copies started with those two servers, and the tenant went back an hour.
- **Cause.** An advance needs most of the servers that run then, and copies most of those that ran when they were made.
  The two sets need not meet, and a mark counted even if it lay beyond every log.
- **Fix.** No mark vouches while any lies beyond the best log in reach. An operator who overrules a server, after most
  have shown their marks, accepts the copies too, so a known loss takes no second command.
- **Cost.** Copies of a store that went on running need an operator, even if no command was lost.
- **What is left.** Servers that retired in the last 10 s still count (YR4). To leave them out would let the last one to
  stop vouch alone, which is [the earlier bug](stale-server-vouched-for-copies.md).
- **Tests.** `TestServersThatOutlivedTheCopiesDoNotVouchForThem`, the episode `old-store-later-marks`, and the rule
  `none_later` in `spec/copies.pml`.
