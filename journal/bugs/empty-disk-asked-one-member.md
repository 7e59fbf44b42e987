# An empty disk asked only one member for the log that a restart needed

Date: 2027-01-09. Found by an independent test of real processes (DC2).

- **How it showed.** One member of four was down, and another started on an empty disk. The link to it from a third dropped
  large packets. Nobody was served, though the fourth had the same log and a good link.
- **Cause.** A member that joins asks the others in turn. But one that needed a copy for a restart always asked the first
  of those that had the latest log.
- **Fix.** It asks all of those in turn, each for 2 s. A shorter turn would have two large copies share a thin link.
- **Cost.** None. A log that only one member has must still cross that member's link.
- **Test.** `TestEmptyDiskIsRefilledThoughOneHolderOfTheLogCannotSendIt`. The real processes were served after 4.7 s.
