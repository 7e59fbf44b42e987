# Timestamps lagged after the servers regained the store

Date: 2027-01-05

- **How it showed.** The servers were cut off from a working store for 13 s. For up to half a second after the repair,
  calls got timestamps 10 to 11 s behind real time. Their order was kept.
- **Cause.** The lease returned at once, but the ceilings only at the next routine raise, and no value may pass its
  ceiling.
- **Fix.** When a lease returns after more than a second, and the store can commit, the server asks for new ceilings at
  once. A group whose ceiling is behind real time waits for them, for half a second at most (`core/server/catch_up.go`).
- **Cost.** Service returns one log entry later after such a cut, and half a second later at worst. If the store takes
  longer than that to save, timestamps still lag.
- **Test.** `TestTimestampsAreNearRealTimeAsSoonAsServersRegainTheStore`.
- **Still open.** `TestTimestampsAreNearRealTimeAfterACutThoughSavesAreSlow` shows the case that is named under Cost.
