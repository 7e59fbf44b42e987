# A restore after fast clocks capped an offset, and its tenant went back

Date: 2027-01-07. Found by an independent tester, with a patched clock in the old cluster.

- **How it showed.** A tenant had been advanced by centuries, and the old clocks were an hour ahead. Its backup was
  restored twice with `--old-clocks-ahead` and an `--advanced-to` as high, as the guide says. The tenant went back.
- **Cause.** A restore adds the stated advance to every offset, and caps the sum so that nothing can overflow. A capped
  offset covers any advance. But it does not cover group values that ran ahead of the clock.
- **Fix.** With `--old-clocks-ahead`, a restore that would cap an offset is refused.
- **Cost.** Such a backup cannot be restored until real time has passed the last time that the old clocks showed.
  It takes advances that add up to a thousand years.
- **Test.** `TestRestoreAfterFastClocksCapsNoOffset`, and the end of `TestRestoreAdvisesNoValueThatALaterRestoreWouldRefuse`.
- **Attacked.** An independent tester found that the first version also refused such a restore when a log was replayed, and
  so undid one that an earlier build had confirmed. The check now comes before the restore is proposed.
