# A Go client on a very lossy link missed the 10 s

Date: 2027-01-06. Found by an independent tester.
The rescue has given way to the relay, in [the later rules for retries](../decisions/patience.md).

- **How it showed.** With real processes, 90% of a client's datagrams were lost, and TCP was perfect. The longest wait
  of 50 callers was 12.7 to 19.2 s. With half of all packets lost each way, that of 400 callers was 12.7 s. Before
  [the bounds on what a client adds to an overload](lasting-overload.md), those were 3.4 s and 4.1 s. The client was
  in time with 80% of its datagrams lost, with all of them lost, and with 35% of all packets lost each way.
- **Cause.** The client takes heavy loss for an overload. Lost retries use up its tokens, so it soon has only the
  trickle. Each datagram that does get through drops that server's stream (`noteTransport` in
  `core/client/streams.go`). It also counts as a revival, after which the client dials only once in 5 s.
- **Why the bounds stay.** Without them, an outage of 20 s left a whole fleet overloaded for as long as the load lasted.
- **Fix.** The client *rescues* a tenant that has starved (`core/client/rescue.go`). A server that answers a datagram
  after it has missed one shows that the path loses some. If a tenant waits for 3 s while that keeps happening, the
  client also asks for it on a stream to one such server, which forwards. TCP may suffer too, so each starved tenant
  that is served also earns one datagram, which the other starved tenants share. The client draws no conclusion about
  its paths from a rescue. So if it mistakes an overload for a lossy path, it adds [a bounded
  amount](../../internal/core/client/doc.go), and only until waits are under 3 s again. The 3 s begin anew
  after an outage, and while several servers are slow.
- **Cost.** One more stream for such a client, and a forwarded request for each rescue. Calls are in time, but many take
  3 s. Where TCP is sound, `WithStreamsOnly` makes them quick.
- **Tests.** `TestBusyClientIsServedThoughMostOfItsDatagramsAreLost`, in `internal/core/client`, where many calls waited
  for the whole 30 s, and `TestBusyClientIsServedThoughItsPathIsAsBadForStreams`. The other tests in `rescue_test.go`
  hold rescues to their bounds.
- **Thousands of callers** still waited for 9 to 17 s in the client's core, with 75% of the datagrams lost and no TCP.
  Each step of the rescue looked at only 256 tenants, and spent only eight of the datagrams that it had earned. It now
  looks at 4,096 and spends all, and 1,500 to 6,000 callers wait for 4 to 6 s. Either change alone left waits of over
  10 s. The bounds are the same, but 32 datagrams can leave at once. Test:
  `TestThousandsOfCallersAreServedThoughTheirPathIsAsBadForStreams`.
- **Still open.** With 10 or 50 callers on that path, 4 runs of 32 took 10.6 to 11.3 s. They earn too few datagrams to
  outlast bad luck. Larger bounds would shorten that, at more risk in an overload.
  `TestFewCallersAreAlwaysServedThoughTheirPathIsAsBadForStreams` is expected to fail.

## Measured

The longest wait with real processes: 6 servers, 2,000 tenants, and callers that pause for 50 ms, in a fault of 30 s.
Each figure is one run.

| the fault | callers | before | with the fix | under TLS |
|---|---|---|---|---|
| 90% of the datagrams are lost | 400 | 30 s | 3.5 s | 3.5 s |
| 20 datagrams pass in a second | 400 | 25 s | 3.2 s | 3.2 s |
| half of all packets are lost each way | 50 | 8.3 s | 5.2 s | |
| | 400 | 15.6 s | 6.3 s, 6.9 s | 6.7 s |
| | 2,000 | | 9.6 s | |

With the stream alone, the 400 callers at half of all packets waited for 13 to 15 s. Streams took seconds to open, and
soon fell silent.

In the client's core, with sound TCP, 3, 12 and 60 servers and 20 runs of each, the longest wait was 3.9 s at losses of
30 to 90%, 5.0 s at 95%, and 9.5 s at 99%.

The `ManyQuietClients` stories pass under `-sim.seed` 1 to 8. Where it was counted, a story had 14 rescues at most.
An earlier draft failed 2 of those 32 stories, one of them with no rescue at all. Its timer ran after every loss, and it
ordered a datagram's requests differently. The failures were not traced, and may be chance.

## What was tried before

Three small changes to `noteTransport` keep a stream for longer. Each mended the loss of datagrams alone, with real
processes: at 90%, the longest waits were 1.1 to 5.1 s. None clearly mended the loss of half of all packets, where TCP
suffers too: 10.0 to 13.1 s. Each case had one run.

None was kept, because each let an overload last in the simulator. The `ManyQuietClients` scenarios have four stories,
which ran under `-sim.seed` 1 to 4. A story fails if a quarter of its last 7,200 calls or so meet a full queue.

| a stream is kept | stories that failed, of 16 | the most calls that met a full queue | longest wait in the test |
|---|---|---|---|
| until one datagram is answered first, as it still is | 0 | 843 | 30 s |
| until eight in a row are | 1, with a queue of 8 | 1,948 | 15.1 s |
| the same, and also if its dial's own datagram came first | 2, with a queue of 8 | 2,683 | 8.1 s |
| while streams come first more often than not, by a lead of up to 8 | 1, with a queue of 42 | 4,958 | 18.2 s |

- The first change alone leaves long waits at a loss of 75%. A dial whose own datagram is answered first is wasted, and
  the next is 5 s away. The second change mends that, though one run in 40 still took 10.3 s.
- All three also passed the test of [policed datagrams](policed-datagrams.md).
- The failures were not traced, and so few runs cannot rule out chance. But the first two changes also raised the counts
  of the stories that passed. A request to a kept server goes both ways, so it costs a full port twice.
