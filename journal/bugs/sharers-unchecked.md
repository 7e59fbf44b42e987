# Concurrent creates passed the check for room

Found by the test of the operator's tools (OT1), in 0.4.0.

**How it showed.** The members' volumes were full, and one caller's creates were rightly refused. With 64 callers over 90%
passed. After about 4,700 the members could not save, and a failover then never ended.

**Cause.** Up to 64 small commands share an entry, and the leader checked only the first.

**Fix.** `admitWaiting` checks each, with the growth of all that are ahead of it, in the entry and in the log. It runs only
once the entry is due, and no longer each time that a command joins the queue.

**Cost.** One comparison with each member's room for each command, in place of one for each entry.

**Test.** `TestEveryCommandOfAnEntryIsCheckedForRoom`.
