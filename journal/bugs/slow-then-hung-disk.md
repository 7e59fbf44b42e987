# A disk that was slow before it hung was recorded late

Date: 2027-01-09. Found by an independent test of the [vote from memory](../decisions/diskless-voter.md) (YD3).

- **How it showed.** A disk's syncs took 3.5 s, and then hung. A zone was lost 7 s later, and nothing failed over.
- **Cause.** The member asked for its record only after 4 s and twice the time of its last save, which made 11 s.
- **Fix.** It asks after 4 s, or 1.5 s more than its last save took if that is longer.
- **Cost.** A disk whose saves take seconds, and vary much, is recorded and withdrawn more often.
- **Test.** `TestDiskThatWasSlowBeforeItHungStopsNoFailover`.
