# Shed only floods

Date: 2027-01-10

- **Problem.** After 20 ms of queue a server dropped the requests of its most popular tenants. Each drop cost a client a
  timeout, and the same tenants were dropped again. Left alone, clients answer a queue with fuller datagrams, and it ends.
- **Choice.** A server sheds only while there is a flood, which it tells by the senders and not by the tenants.
- **Deciding figure.** With the Go library on an overloaded server, the longest wait fell from 3,867 ms to 275.

---

## The rule

There is a flood while a third of the requests, over about 20 ms, are beyond one full datagram from their sender in an
interval of 5 ms. A client that waits for its answers cannot do that behind a queue. The shares are then cut
[as before](overload.md). Without a flood they grow until nothing is shed. Two cases still shed whoever sends:

- Requests on connections, which have waited for a second before any is refused.
- A reader too slow to get through one socketful in 2 s, whose [requests are all stale](../bugs/starved-shedder.md).

## Options

| flood, if | a popular tenant of 8,000 polite clients, in the model | an even flood at a starved reader | a flood that pauses for 5 ms |
|---|---|---|---|
| any queue stands (0.3.0) | 88% of all requests shed | through in time | still shed |
| two thirds of the requests are beyond three for their tenant or twelve for their sender | 88% shed | waits 57 s | served in full again |
| a third are beyond one datagram for their sender, judged by each interval alone | none | in time | served in full again |
| **the same, averaged over four intervals** | none | in time | still shed |

The second row was the first sketch. It helps only while a server is so slow that no tenant gets four requests into an
interval. In one run of `tso-lab bench limit flood` it took the neighbours' p99 from 12 to 16 ms, probably by the last column.

## What it gains by itself

One server shared its core with nine busy loops, and 1,000 Go clients offered it 35,000 requests a second under TLS. One
run each, on a shared host:

| | answered a second | median, ms | p99 | longest |
|---|---|---|---|---|
| before | 31,690 | 236 | 2,820 | 3,867 |
| after | 35,362 | 115 | 233 | 275 |

`limit flood` on one core, in turn: the neighbours' p99 was 10.6, 13.3 and 10.9 ms before, and 8.5, 12.7 and 11.0 after.
Their longest waits were 18, 43 and 38 ms, and then 19, 33 and 50. The server answered 134, 119 and 120 thousand a second,
and then 113, 121 and 117.

## A flood from many senders

Among a hundred senders or more, none stands out. So an overflow of the socket is a flood too, if one tenant makes a third
of the requests. In the model, at twice the capacity, the neighbours of 100 senders then get over 99% of their answers,
against 44% without. Beside 10,000 senders they get 96%, since the socket must keep overflowing to show the flood. 0.3.0
spared them wholly. Remembering an overflow for longer should close that gap, at a cost to a popular tenant; it was not tried.

## A surge

Six servers, each with a twelfth of a core, got 130% of an estimated capacity of 32,000 a second for 5 s. Every call went
through the library's core. **The aim of 600 ms was not met in most runs.** The host was overloaded, and in over half of
the runs p99 was above 100 ms before the surge, so these figures decide little.

| build | longest wait, ms | answered a second, of 41,600 |
|---|---|---|
| before | 4,810, 1,008, 2,717 | 39,800, 40,700, 41,300 |
| this change alone | 540, 1,476, 1,414 | 41,100, 41,200, 39,000 |
| with the server's cheaper requests and its reports of delay | 2,357, 1,319, 1,936; later 469, 552 | 40,400 to 42,900 |
| the same, but never shedding, in turn with those later runs | 1,051, 984 | 41,800, 41,300 |

The runs of the third row had 5, 0, 1, 0 and 1 failovers. An earlier series, with twice the CPU and load, hardly overloaded
the servers, and in three runs of nine it saturated the generator.
