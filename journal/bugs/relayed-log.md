# A member stalled while it passed on a large log

Date: 2027-01-09. Found by an independent review of the code (V5).

- **How it showed.** A member that relayed a log between two others encoded it under its core's lock, at 0.5 s per 100 MB.
- **Cause.** Only a sender marked a message as large, and decoding lost the mark. Nor did the receiver look inside a detour
  for a log to load outside the lock.
- **Fix.** A log or a Raft message is large by its length. The receiver opens a detour that is meant for it.
- **Cost.** None is known.
- **Test.** `TestALogThatIsRelayedIsStillMarkedAsLarge`, for the relay.
