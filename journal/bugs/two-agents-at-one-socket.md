# Two agents ran at one socket, and one deleted the other's

Date: 2027-01-09. Found by an independent test of the agent (EM2).

- **How it showed.** After a kill, two agents started at once with one `--listen`, and both logged "ready". When the one
  that had lost the path was stopped, nobody could reach the other.
- **Cause.** Each found the dead socket, and removed whatever the path then led to. Closing a listener unlinked the
  path, whoever had it.
- **Fix.** A `flock` on `PATH.lock` covers the replacement, and the loser exits. A listener unlinks only its own inode,
  and makes its socket again if that is deleted.
- **Cost.** One `lstat` in half a second. To replace an agent, stop it: deleting its socket no longer frees the path.
- **Tests.** `TestOnlyOneOfSeveralListenersReplacesADeadSocket`, `TestListenerThatStopsLeavesAnothersSocketAlone` and
  `TestDeletedSocketIsMadeAgain`.
