# A server that restarted at once still cost a whole long lease

Date: 2027-01-08. Found by sweeps of the simulator: seeds 62959383179250, at 0d375532, and 452793063683069, at 35246fcb.

- **How it showed.** Under `--lease 3s`, operators and failovers gave a group to one server after another, and several
  were killed and started again at once. Each cost 1 to 3 s, though its new process was already renewing with the members.
  So did the one healthy server, when it registered anew.
- **Cause.** The members bore the old incarnation's silence for its whole lease, in case it had only stalled.
- **Fix.** Once a new incarnation is ready at its address, they bear it for 250 ms at most. See `silentAt` in
  `core/store/detector/silence.go`. The default lease is never longer than that.
- **Gain.** Of 300 siblings of each seed, 37 in all had a wait over 5 s, and 9 one over 6.5 s. With this change alone, 28
  and 4 have. That is within chance, so the scenario is the evidence.
- **Cost.** A server whose address a second process also uses rides out no stall of over 250 ms.
- **Test.** `TestPrimaryThatIsRestartedDoesNotCostALongLease`, whose call took 3.0 s.
- **Not mended.** An operator can hand a group to failing servers for ever, and a paused one still costs its lease. In the
  second seed, the healthy server was told that it had a clone by a member that kept restarting, though the run has no
  snapshot. A late renewal may have been the first that the member saw. That is not traced.
