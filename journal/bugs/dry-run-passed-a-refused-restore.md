# A dry run passed a restore that the store would refuse

Date: 2027-01-09. Who found it, and how it first showed, was not recorded. This entry is from commit d1b1dbfc.

- **How it showed.** By that commit's test, it took a backup of a later cluster version, or `--old-clocks-ahead` with a
  value before the backup's time.
- **Cause.** The command left those two checks to the store, which a dry run does not ask.
- **Fix.** The command makes both itself.
- **Cost.** None is known.
- **Test.** `TestADryRunRefusesWhatTheStoreWould`.
