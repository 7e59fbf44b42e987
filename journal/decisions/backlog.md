# What limits a backlog at the peak

Date: 2027-01-05

- **Problem.** After the store had been dead for 20 s at the peak, calls waited up to 8.6 s more, and a simpler client
  did not help.
- **Choice.** Put most of that down to the machines that generate the load, and not to the oracle. Each simulated node
  now has a deadline of its own.
- **Deciding figure.** One load machine, with a cluster all to itself, needs 4.3 to 5 s to catch up.
- **Superseded in part.** The deadlines were not enough. A generator's backlog can now share calls.

---

At the peak a load machine has 8 cores for 182 clients and 68,000 calls a second. After 20 s it owes 1.36 million calls. We gave one such
machine three servers and three members of its own, on VMs, without TLS, and killed the members for 20 s. The build was d90de2f. Each row is one run.

| generator | calls a second while it catches up | until it has caught up |
|---|---|---|
| alone, against an oracle that costs nothing (`experiments/backlog`) | | 0.3 to 0.4 s |
| as it was | 600,000 in one run, 210,000 in another | 4.3 s; over 8 s |
| with room for a million waiting calls, not 250,000 | about 350,000 | 5 s |
| with a deadline for each node, not one for all | 350,000 to 610,000 | 5 s |
| the same, with room for only 20,000 | 440,000 | 5 s |

About 1 s of each is the store's restart. The servers were mostly idle throughout.

- **A wrong guess:** that the limit on waiting calls was the cause, since it turns calls that could share a request into new ones. Lifting it changed nothing.
- **The slow run** used half the machine. Its profile had a fifth of the time in `select`, much of that on one lock: every call waited on the same context. Each node now has its own.
- **What is left is CPU.** The machine is then 75 to 85% busy, the tunnel included, at about 15 µs a call. It cannot go faster than about 450,000 calls a second,
  so it needs 3.6 s for the backlog. A real node has its 7,500 calls and a machine to itself.

## A backlog that shares calls

With those deadlines, the peak still took 10.7 s with the new client and 10.5 s with the old, in one noisy run each. Probes on idle machines were
served after 2.6 to 3.4 s in the same runs. So with `--batch-above`, a node's overdue transactions for one tenant now share a call, as they would share a request
inside the client. [The peak](peak-again.md) then took 4.1 to 5.8 s. The option leaves out what it costs a real node to wake its 7,500 callers, which we reckon at
0.1 s, from the 15 µs above.
