# A relieved server was left with all that it could carry

Date: 2027-01-10. Found by `TestSlowServerIsGivenLess`, under seed 3.

- **How it showed.** Twenty seconds after a slow server was relieved, p99 was still 81 ms.
- **Cause.** The relief went by rates that were still rising, so the server ended with 0.74 of an even load, for a share of
  0.63. That was within the tolerance, which is 15% of a whole share. Its queue came and went, and caused no further cut.
- **Fix.** In a fleet that is not strained, a lowered share has a tolerance of 15% of itself, and 5% of a whole one at least.
- **Cost.** A few more handovers from relieved servers.
- **Test.** `TestRelievedServerKeepsItsMarginWhenItsLoadRises`. The scenario passes seeds 1 to 8.
