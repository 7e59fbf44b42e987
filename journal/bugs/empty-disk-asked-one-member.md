# An empty disk asked only one member for the log that a restart needed

Date: 2027-01-09. Found by an independent test of real processes.

- **How it showed.** One member of four was down, and another started on an empty disk. The link to it from a third dropped
  large packets. Nobody was served for 3 to 16 s, though the fourth had the same log and a good link.
- **Cause.** A member that joins asks the others in turn. But one that needed a copy for a restart always asked the first
  of those that had the latest log.
- **Fix.** It asks all of those in turn, each for 2 s. A shorter turn would have two large copies share a thin link.
- **Cost.** None. A log that only one member has must still cross that member's link.
- **Test.** `TestEmptyDiskIsRefilledThoughOneHolderOfTheLogCannotSendIt`. One run of real processes took 4.7 s.
  Under TLS the same fault still stops service, [for another reason](revoked-keys-take-no-detour.md).
