# The baseline

Date: 2027-01-04

- **Problem.** Later builds need a fixed point to be compared with.
- **Choice.** Commit `75a00e0`, tagged `baseline`: the first build that does the main job and can time it.
- **Deciding figure.** None decided it. In that build, a dead server's tenants waited 3.26 to 3.33 s.

---

Commit `75a00e0`, tagged `baseline`, is the first that does the main job from start to finish *and* can time it: a real
cluster, the client library over gRPC streams, a 3 s lease, and `tso bench`. (Clients first got timestamps three commits
earlier, at `ac0860a`.) Later versions are compared with it through

```console
tso bench --fault kill --servers 20 --victim-primaries 120 --clients 300
```

Its figures when it was made, on a shared 32-core machine that was busy with other work. All runs had 2,000 groups and
40,000 tenants, and every history was clean.

| run | result |
|---|---|
| the command above, three times | the victim's tenants waited 3.26 to 3.33 s; the others 28 to 64 ms, against 9 to 14 ms before |
| a 4 s pause instead, once | 3.34 s |
| 500 clients, 10,000 requests/s, once | p50 0.36 ms, p99 0.65 ms, 1.001 messages a request |
| 2,000 clients, 50,000 requests/s on 4 servers, once | p99 1.6 ms; a server took 119 µs of CPU a request, and 173 MiB |

So the wait was the lease and its margin (3.32 s) and next to nothing else, and a request cost about ten times what
a packet does. `failover.md` and `datagrams.md` measure it again on a quiet machine, beside what replaced it.
