# A library's client that asked only for bounds changed cluster unawares

Date: 2027-01-09. Found by an independent test of the libraries (CL9).

- **How it showed.** A backup's client asked only for bounds. After its agent was restarted with another `--store`, it
  got `ok`, with a maximum an hour below a timestamp that had been received.
- **Cause.** An answer of bounds has no room for the cluster, so the C, Rust and Java libraries bound themselves to none.
- **Fix.** Version 2 of the agent's protocol adds a notice, which names the cluster just before a connection's first
  bounds. A library binds itself on that, as it does on a timestamp.
- **Not chosen.** The cluster in the welcome's spare bytes. The welcome comes at once, when a new agent may not know it.
- **Cost.** One frame for each connection. Either side may be of 0.2.0, and bounds then bind no client, as before.
- **Tests.** `TestCallerLearnsTheClusterBeforeItsFirstBounds`, `TestAClientThatAsksOnlyForBoundsKeepsToOneCluster` and
  `TestAnAgentOfTheFirstVersionIsUnderstood`.
