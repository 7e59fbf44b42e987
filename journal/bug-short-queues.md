# Short queues stay full after an overload (open)

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it shows.** In the simulator, ports that queue 8 packets and are 80% busy still overflow 10 s after an overload
  has ended. A third to two thirds of the calls are slow, and all are served in time. Queues of 42 packets stay
  full after a lost zone in about one run of ten. Before [every request was confirmed](bug-leased-requests.md),
  they nearly always drained.
- **Cause, in part.** More calls time out, since each now waits for a round. Their retries, and the requests that
  standbys forward for them, keep the ports about 94% busy. Why they time out is not fully traced: the queues stayed
  full even when early grants were let past them.
- **Tried.** Acknowledging every request, and beginning another round after two round trips without an answer, each
  helped under some seeds. A longer allowance for the round in the client's timeout did not, whether
  for all servers or for each.
- **Test.** `TestShortQueuesDrainAfterAnOverloadOfManyQuietClients`, with `-knownbugs`. CI still demands of the same
  stories that every call is served within 10 s.
