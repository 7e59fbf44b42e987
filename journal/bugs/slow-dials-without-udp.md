# Without UDP, a client took half a second for each dead or hidden server

Date: 2027-01-07. Found by an independent tester. **Open** in part.
The sweep is now a pace of the search, since [the later rules for retries](../decisions/patience.md).

- **How it showed.** Sixteen Go clients without UDP called the tenants of 60 servers, and were cut off from all servers
  but one. That server's tenants waited up to 32 s. When the last live server of 30 restarted, calls waited 13 s after it
  was ready. Order was kept.
- **Cause.** Only the search dialled, twice a second, because an outage looks like blocked UDP and
  [a crowd's handshakes prolong it](crowd-under-tls.md). Datagrams reach every server in 3 s, however many there are.
  Dials did not.
- **Fix,** without TLS only. A client that has seen streams work where datagrams did not now sweeps (`core/client/sweep.go`). When no
  server has answered for 2 s, it dials all the servers of its stranded tenants in 3 s, without waiting for one
  dial to end. The first answer from any server ends the sweep. A client that knows six servers or fewer has none.
  A first version counted only the waiting tenants' servers, and left an agent with one caller waiting 10.3 s among paused
  servers, each of which holds up the search for a second or two.
- **After,** in the tester's scripts, one run each: 4.9 s for the partition, and at most 0.4 s for those clients after
  the restart, whether the other servers were dead or paused.
- **Cost.** While it hears no server, such a client makes 20 connects a second for 60 servers, beside the search's two.
  A client whose datagrams worked until the silence dials as before.
- **Attacked.** An independent tester cut 250 clients under TLS off from all of 20 servers, which shared one core. When the
  cut ended, every dial under way began a handshake. Calls waited 18 to over 39 s in five runs, where without the sweep one
  run of four was late. So the fix is undone under TLS: `TestClientUnderTLSDialsSlowlyThoughItHasNoUDP`.
- **Tests,** in `core/client/sweep_test.go`. `TestClientWithoutUDPSoonDialsTheOneServerOfManyThatHasReturned` and
  `TestClientWithoutUDPSoonFindsTheOneServerOfManyInReach` fail without the fix. Two others fail if the sweep runs in
  a client whose datagrams have worked, or while servers answer.

## What is left

The old pace remains under TLS, where `TestClientUnderTLSWithoutUDPSoonFindsTheOneServerOfManyInReach` is expected to fail.
It remains in two more cases. Removing one condition of the sweep mends each, and was tried: the client then
dials all 60 servers in an ordinary outage, and so would every client of the fleet.

| case | the outage that it looks like | expected failure |
|---|---|---|
| UDP ends with the fault, or under 3 s of answers on streams have followed its end. | All servers are down. | `TestClientSoonFindsTheOneServerOfManyInReachThoughUDPEndsAtTheSameMoment` |
| A server that cannot serve the client still answers it. | The store is down. | `TestClientWithoutUDPSoonFindsTheOneServerOfManyInReachThoughAnotherHasNoLease` |

The tester tried a shell that opens TCP connections freely, and allows one handshake in 400 ms. Its crowd was still late in
two runs of three.
