# A Go client on a very lossy link misses the 10 s

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it showed.** With real processes, 90% of a client's datagrams were lost, and TCP was perfect. The longest wait
  of 50 callers was 12.7 to 19.2 s. With half of all packets lost each way, that of 400 callers was 12.7 s. Before
  [the bounds on what a client adds to an overload](bug-lasting-overload.md), those were 3.4 s and 4.1 s. The client was
  in time with 80% of its datagrams lost, with all of them lost, and with 35% of all packets lost each way.
- **Cause.** The client takes heavy loss for an overload. Lost retries use up its tokens, so it soon has only the
  trickle. Each datagram that does get through drops that server's stream (`noteTransport` in
  `core/client/streams.go`). It also counts as a revival, after which the client dials only once in 5 s.
- **Why the bounds stay.** Without them, an outage of 20 s left a whole fleet overloaded for as long as the load lasted.
- **Test.** `TestBusyClientIsServedThoughMostOfItsDatagramsAreLost`, in `internal/core/client`, is expected to fail. Its
  400 callers never pause, so it failed before the bounds too, with waits of 9 to 21 s. Now many last its whole 30 s.

## What was tried

Three small changes to `noteTransport` keep a stream for longer. Each mended the loss of datagrams alone, with real
processes: at 90%, the longest waits were 1.1 to 5.1 s. None clearly mended the loss of half of all packets, where TCP
suffers too: 10.0 to 13.1 s. Each case had one run.

None was kept, because each let an overload last in the simulator. The `ManyQuietClients` scenarios have four stories,
which ran under `-sim.seed` 1 to 4. A story fails if a quarter of its last 7,200 calls or so meet a full queue.

| a stream is kept | stories that failed, of 16 | the most calls that met a full queue | longest wait in the test |
|---|---|---|---|
| until one datagram is answered first, as now | 0 | 843 | 30 s |
| until eight in a row are | 1, with a queue of 8 | 1,948 | 15.1 s |
| the same, and also if its dial's own datagram came first | 2, with a queue of 8 | 2,683 | 8.1 s |
| while streams come first more often than not, by a lead of up to 8 | 1, with a queue of 42 | 4,958 | 18.2 s |

- The first change alone leaves long waits at a loss of 75%. A dial whose own datagram is answered first is wasted, and
  the next is 5 s away. The second change mends that, though one run in 40 still took 10.3 s.
- All three also passed the test of [policed datagrams](bug-policed-datagrams.md).
- The failures were not traced, and so few runs cannot rule out chance. But the first two changes also raised the counts
  of the stories that passed. A request to a kept server goes both ways, so it costs a full port twice.
- Not tried: sending to a kept server on its stream alone, with a datagram only now and then. That would add no packets.
