# A resumed agent takes values for calls that have timed out

Date: 2027-01-09. Found by an independent test of the clients (DB2). **Open.**

- **How it showed.** A caller of the C library took half of its tenant's `--values`, and repeated each call that timed
  out. Its agent was paused for 12 s. Its calls then failed for 27 to 31 s more. Callers by HTTP were served in 0.1 s.
- **Cause.** The socket keeps every frame, and the agent starts a frame's timeout when it reads it. So it asks for all
  the abandoned calls, and the tenant pays. An HTTP caller closes its connection, which the agent sees.
- **Not chosen.** An agent that notices its own pause could refuse what it then reads, or close its connections. But it
  cannot tell which calls still wait, so every stall would fail calls of tenants that have no limit.
- **What is left to try.** A new version of the frames, with a deadline by the machine's monotonic clock. That changes
  the agent and all three libraries. No fix has been tried.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestResumedAgentTakesNoValuesForACallThatHasTimedOut` is expected to fail.
