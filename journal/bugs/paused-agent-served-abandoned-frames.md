# A resumed agent takes values for calls that have timed out

Date: 2027-01-09. Found by an independent test of the clients (DB2).
Seen again by a check of a record against every promise (RE8). Fixed on 2027-01-10.

- **How it showed.** A caller of the C library took half of its tenant's `--values`, and repeated each call that timed
  out. Its agent was paused for 12 s. Its calls then failed for 27 to 31 s more. Callers by HTTP were served in 0.1 s.
- **Cause.** The socket keeps every frame, and the agent starts a frame's timeout when it reads it. So it asks for all
  the abandoned calls, and the tenant pays. An HTTP caller closes its connection, which the agent sees.
- **Not chosen.** An agent that notices its own pause could refuse what it then reads, or close its connections. But it
  cannot tell which calls still wait, so every stall would fail calls of tenants that have no limit.
- **Also not chosen.** A deadline in the frame would change all three libraries, and help no caller of 0.4.0.
- **Fix.** The harm was the debt, and [a backlog is no longer lent](burst-became-a-long-debt.md). The abandoned calls get
  what the tenant has saved, at most, and then time out.
- **Cost.** They may still use up those savings. One large abandoned call is paid for (L49).
- **Test.** `TestAttemptsThatPiledUpInAPausedAgentDoNotStopTheirTenant`. It replaces a marked test which demanded that
  no values be taken for such a call, which is not promised.
