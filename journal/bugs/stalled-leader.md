# A leader that gets no entry across was never replaced

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In the simulator, the leader's heartbeats and probes reached the other members, and its log entries
  did not. A dead primary then got no successor for as long as the fault lasted. This was also the cause of the untraced
  wait of 11.4 s "with slow syncs and a lossy leader" in [audit.md](../decisions/audit.md).
- **Cause.** The members replaced a leader only if its links looked unsteady or its own disk was slow. A leader that had
  committed nothing for 1.5 s said so, and nobody acted on it.
- **Fix.** Such a leader counts as unhealthy while a majority without it has working disks (`leadsInVain` in
  `core/store/health.go`), so the others elect one of their own.
- **Cost.** A stall of 1.5 s that is not the leader's fault can cause a needless election.
- **Test.** `TestLeaderThatGetsNoEntryAcrossMakesWay`.
- **Attacked.** An independent check found that the fix could cause [endless elections](endless-elections.md), which
  is mended. In 150 runs with syncs of up to 700 ms and round trips of up to 300 ms, it changed no wait.
