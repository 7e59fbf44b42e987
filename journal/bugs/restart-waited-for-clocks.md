# A restart waited for as long as two clocks differed

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A bare majority restarted with one server, and one clock was a day wrong. It served nobody for a
  day.
- **Cause.** Only the clock bounded what a restart might have lost.
- **Fix.** A restart with [enough members](old-disk-lost-entries.md) loses nothing, and does not wait. It goes by
  the middle clock: by the slowest, two old disks and one slow clock sent a tenant back 49 s.
- **Cost.** Two old disks and two slow clocks of three send timestamps back. An odd store with `--trust-clocks` still
  waits.
- **Test.** `TestEvenStoreRestartsUnderAnyClocks`, `TestTwoOldDisksAndOneSlowClockSendNoTimestampBack`.
- **Attacked.** In an independent check's storms, with any clocks up to a day wrong, no majority of an even store missed
  the 10 s.

Two fast clocks of three are most of them, so the store follows them, though
[not if they are fast in turn](fast-clocks-in-turn.md).
