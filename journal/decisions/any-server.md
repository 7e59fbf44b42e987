# Any server answers plain clients

Date: 2027-01-04

- **Problem.** Only a tenant's primary answered HTTP, gRPC and TiKV's clients. So each needed its own routing, and some
  were not served while the network hid the primary from them.
- **Choice.** Any server takes such a call, and forwards it to the primary. The store varies the server that it names.
- **Deciding figure.** The options were reasoned. The extra hop costs about 0.1 ms. With its primary hidden, TiKV's
  client is served in 6.0 s, where a review had seen 17 to 24 s.
- **Superseded in part.** The rationing of renewals, which was most of such a call's time, [is gone](grants.md). A store
  member does now [forward for TiKV's client](detour.md), for a few seconds after that client has lost its own member.
  It now forwards for [HTTP and gRPC callers](../bugs/redirects-to-hidden-servers.md) too, and tells a lookup after a
  failure [by its beat](../bugs/pd-given-hidden-server.md).

---

A *plain client* is one that uses HTTP, unary gRPC or TiKV's PD protocol. A server is *hidden* from a client if it runs and
keeps its lease, but the network drops everything between the two.

**Problem.** Only a tenant's primary answered a plain client. Every other process redirected, so each language needed a
route cache and a retry loop, and no ordinary load balancer could be used. A client whose primary was hidden had to read
a list of standbys from the redirect's body. Clients that cannot do that were an exception to promise 5: TiKV's client
waited 17 to 24 s in a review, and an HTTP client that follows only `Location` waited until the fault ended.

**Decision.** A server forwards a plain call through its own client core, and keeps the call through a failover. The
`route` and `quiet` parameters, the list of standbys, and the PD adapter's own retry loop were deleted. The first server
checks the caller's certificate, because the primary sees only that server's certificate.

One question remains. A store member must name a server, and cannot know which servers the client can reach.

## Which server a redirect names

These options were compared by reasoning. Only the last was built.

| option | why not |
|---|---|
| The member forwards the call itself | Timestamps would flow through the store, whose machines are sized for leases |
| Never the primary | It only moves the problem to a hidden standby |
| A random server, or a counter | No bound. Other clients advance the counter too, so each attempt fails one time in three. With a 3 s timeout, one call in 81 waits for 12 s |
| A counter for each address and tenant | Callers behind one address share it, and each member has its own |
| The server that the clock selects | It has a bound, but all redirects name one server for seconds at a time |
| **The clock selects a server to leave out, and the others take turns** | |

Each of a group's three servers is left out for 3 s in every 9. A client with a timeout of 3 s or less must begin an
attempt while its hidden server is left out, so it waits for less than 9 s. A unit test checks that against the worst
possible turns. The bound needs no state, and holds across members whose wall clocks agree. With two of the three hidden
there is no bound: a lone client finds the third soon, and one among many has one chance in three at each attempt.

## Which server TiKV's client is given

From the client's source: it sends everything to the one server that a lookup calls primary. A batch times out after 3 s.
It looks up again before each attempt to open a stream, and otherwise once a minute. Its own forwarding is off by default,
and starts only after six failures in a row to open a stream. A silent connection still opens streams, so that never happens.

| option (reasoned from that source) | why not |
|---|---|
| Another server at each lookup | A change of server makes the client cancel its stream and look up again at once, so it would never settle |
| Send lookups to servers, and let each name itself, which proves that the client reaches it | The client sends each lookup to the next server in its list, with the same result. A list of one would need the member to see that a lookup had failed, and the client's routine poll every 3 s looks the same |
| **Another server after a run of lookups on one connection** | |

A run is lookups that span 2.5 s with no pause over 10 s. The once-a-minute lookup alone never makes one. A client that
has been moved stays until the group's primary changes, since going back to a primary that is still hidden would cost it
another 6 s. There are two prices. A routine lookup that comes within 10 s of a recovery moves the client needlessly,
which fails the batch under way. And a caller that pauses for more than 7 s after each failed call is never moved.

## Measured

Real processes on loopback, on a machine that was busy with other work. Three servers.

| | before | now |
|---|---|---|
| TiKV's client, primary hidden: until all 12 clients were served (3 runs) | not in 10 s, when the test stopped | 6.0 s |
| the same, for a client that starts while the primary is hidden (3 runs) | | 3.0 s |
| the same, with the primary and the first standby hidden (3 runs) | | 9.0 s |
| HTTP and gRPC at another server, primary hidden: median, longest of 599 calls | a redirect | 2.3 ms, 7.7 ms |
| HTTP that follows only `Location`, 1 s timeout, primary hidden: longest of 870 calls by 8 clients | | 4.2 s |
| a call at a standby, or at a server outside the group, made as the primary is killed (3 s lease) | a redirect or a refusal | answered in 3.3 s |
| one HTTP call every 10 ms, at the primary: median, p99 of 300 | 1.2 ms, 3.9 ms | 0.9 ms, 2.2 ms |
| the same at another server | a redirect | 1.0 ms, 2.1 ms |
| HTTP calls back to back, at the primary | 1.5 ms, 4.4 ms | 1.9 ms, 2.5 ms |
| the same at another server | a redirect | 2.0 ms, 2.5 ms |

Unary gRPC was within 0.4 ms of HTTP's median in each case. The differences between the builds are within this machine's noise;
the extra hop costs about 0.1 ms. A plain call is confirmed, so most of its time is the wait for a round of lease renewals.
Those rounds are rationed by the size of the fleet, and forwarding does not change that. The 6.7 ms that a call took in a fleet of 60 was not measured again.

Behind HAProxy 2.6, four Python clients generated from `oracle.proto` and four HTTP clients made 16,643 calls with no
retries of their own. Two primaries were killed, a tenant was moved, and a primary was paused, under a 3 s lease. No call failed, and
the history was clean. The median was 2.0 ms. The longest call took 5.0 s, which is HAProxy's timeout for the paused server.
