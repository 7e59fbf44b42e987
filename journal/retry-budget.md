# One retry budget, and one search

2027-01-05. **Problem.** A busy fleet took up to 18 s to recover from an outage of 20 s, and the client's four modes were among the causes.
**Choice.** The five rules of [docs/client.md](../docs/client.md). **The deciding figure.** In the simulator, the backlog of clients like those at the peak was served 2.9 s after the repair, and not 5.9 s.
