# The store did not restart while TCP was later than UDP

Date: 2027-01-09. Found by an independent test of delays between members (XS4).

- **How it showed.** TCP between four members took 400 ms each way, and UDP was prompt. After all had restarted, nobody was
  served for as long as the delay lasted.
- **Cause.** A restart's votes go by TCP alone. Its turns to campaign were timed by the round trip of datagrams, so each
  campaign overtook the last.
- **Fix.** In a restart, Raft's timers also allow for the time by which a majority's probes trail their heartbeats. The
  longest wait in that test is now 7.5 s.
- **Cost.** A restart's election is retried later while such probes are over 200 ms late.
- **Test.** `TestRestartEndsThoughTCPIsLateBesidePromptUDP`.
- **Still open.** A vote that trails the heartbeats by over 1 s is dropped as late (P59).
