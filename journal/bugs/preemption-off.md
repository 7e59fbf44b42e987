# Processes froze under `GODEBUG=asyncpreemptoff=1`

Date: 2027-01-09. Found by a review of 0.2.0's design (V4).

- **How it showed.** No process answered, and no log gave a cause.
- **Cause.** Readers wait in raw system calls, which only the runtime's signal ends. Without it, a collection waited for
  them for ever.
- **Fix.** Under that setting they make ordinary calls.
- **Cost.** Only under that setting: the CPU that raw calls save.
- **Test.** `TestWaitingForPacketsHoldsUpNoCollectionThoughPreemptionIsOff`.
