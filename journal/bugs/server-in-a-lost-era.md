# A server that ran in a lost era never served again

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** Three members with `--trust-clocks` restarted under fast clocks, and then again from an old disk
  under right ones. A server that had run from one restart to the other never registered.
- **Cause.** The lost era had the higher number, and a server's view never goes back. So it took no delta.
- **Fix.** A majority entered the view's era. If a majority now answers from an earlier one, that era is lost, and the
  server forgets its view. The answers cannot be late, since they name an incarnation that began in the view's era. The
  server keeps its membership, so a second store that lacks a settled change cannot win it in this way.
- **Cost.** None.
- **Test.** `TestServerThatRanInALostEraServesInTheNext`, `TestFleetAndClientThatRanInALostEraOutliveAFailoverInTheNext`.
