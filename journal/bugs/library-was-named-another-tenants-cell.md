# Removing a cell stranded libraries that it had never served

Date: 2027-01-10. Found by the test of clients and libraries (YB1), with real processes. Release 0.4.0 has it too.

- **How it showed.** An agent's first answer came from a second cell, which was later removed without having sent a tenant. Once the agent was restarted, it refused
  for good a library whose only tenant had always been in the first.
- **Cause.** The agent told every library the cluster of its own first answer.
- **Fix.** It tells a connection the cell that first serves that connection. If the tenant later leaves, its new cell answers under that ID.
- **Not chosen.** To name the cell at `--store` would strand the others' libraries in the same way. To answer for every removed cell would give wrong answers: one that has
  had no move may go on alone, and under separate authorities it then looks lost.
- **Cost.** A caller that opens several connections before its first answer, to an agent of several cells, may be told different IDs. The project's libraries have one.
- **Still open,** in CN7: a library of several tenants whose first was in the removed cell, and TiKV's client, which is told an ID before it names a tenant.
- **Test.** `TestLibraryOutlivesACellThatNeverServedIt`.
