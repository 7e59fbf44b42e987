# One primary's stall cost the next its lease

Date: 2027-01-09. Found by an independent record of real processes (RC2).

- **How it showed.** Under `--lease 3s`, one server stalled for 2 s with no failover. Another did so 4 s later, and was
  dismissed.
- **Cause.** A standby cut its own lease to 1 s for 10 s after any primary's silence, even if that primary came back.
- **Fix.** The silence stops counting once the primary answers the standby.
- **Cost.** None that a test shows.
- **Test.** `TestLongLeaseOutlastsAStallSoonAfterAnotherPrimarys`.
