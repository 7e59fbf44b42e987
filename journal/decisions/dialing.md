# One dialer, and names looked up only in doubt

Date: 2027-01-05

- **Problem.** Clients looked up every server's name again and again, and a store member whose pod had a new IP could
  not be reached until DNS caches expired.
- **Choice.** A name is looked up only while its process is silent, and a member that is heard from a new IP is dialled
  there. One dialer makes every connection.
- **Deciding figure.** In an imitation of Kubernetes, a rolling restart of the store went from a wait of 4.6 s and four
  failovers to at most 0.41 s and none.
- **Superseded in part.** A process now [begins a handshake only with CPU to spare](one-handshake.md), for the sake of
  the crowds in the last section.

---

All figures are from one shared machine at a load average of 70 to 170, and from one run unless it says otherwise. They are hints.
"Before" is commit d90de2f.

## Names

Each pod had a network namespace and a DNS cache of 30 s, with `ndots:5`, so a lookup was six queries. There were 3 members, 6 servers and 10 clients.

| | before | after, two runs |
|---|---|---|
| the clients' queries in 10 s, once started | 564 to 691 | 0; 11 in 22 s on the busier machine |
| the cluster's own | about 2,500 | 0; 31 in 22 s |
| rolling restart: the longest wait | 4.6 s | 0.41 s, 0.07 s |
| rolling restart: failovers | 4 | 0, 0 |

In the first of those two runs, calls waited up to 0.37 s before any restart. `test/pods` keeps both results, with a cache that
stays stale until the test ends it. On the earlier code its three tests of them fail.

These alternatives were only reasoned:

| option | why not |
|---|---|
| Obey the TTL | Go's resolver does not give it, and at 30 s the fleet would still send 100,000 queries a second. |
| Only `minReadySeconds` | A node's drain does not heed it. The manifests have it too, because a new pod must ask DNS for its peers. |
| Send datagrams straight to a heard IP | Behind NAT that IP is wrong. So it is only a candidate for the link, and datagrams follow once the handshake succeeds. |
| Follow servers too | A thief with a server's key could divert that server's messages, and clients would still need DNS. |
| A member is unready until it hears every server | If all servers are dead, none is revoked, and no member would ever be ready. A member now calls the servers as it starts. |

A process that has yet to learn which keys are revoked asks for them only at the address from DNS.

Silence is not the only doubt: a pod can be given another's old IP, and answer there. A server never redirects a request to itself,
so a client that sees such a redirect looks the name up.

**What is left.** If every member is replaced within one cache's life, the last new pod finds nobody until the cache expires, and the store
may have no leader meanwhile. Leases and service go on, but nothing can fail over. A server that moves is of no use until caches expire.

## One dialer

Links, streams, tickets and the poll for secrets each had their own hedging and backoff. All now use `base/dial`, with the rules of
[crowds.md](crowds.md) and [handshakes.md](handshakes.md). A review expected that to save 150 lines. It saved next to none, because one
dialer that serves all four needs nearly every rule of each. With the changes around it, 26 tuning numbers went.

## Crowds

8,000 clients under TLS, in 8 processes that shared their cores with the cluster. The new build differs in the client's retries too.

| | cores | before | after |
|---|---|---|---|
| HTTP connections to one server, opened over 24 s: served | 3 | 4,836 | 8,000 |
| their longest later wait | | 37 s | 0.85 s |
| gRPC streams, likewise: served | 3 | 5,892 | 8,000 |
| their longest later wait | | 40 s | 2.8 s |
| Go clients that start together: served in about 30 s | 3 | 40 | 3,436 |
| the same | 8 | 38 | 8,000, the last after 15 s |
| a server's certificate is revoked: the longest wait | 3 | 44 s | **31 s** |

The server held 410 MiB for the HTTP connections, and 690 MiB for the streams. While they opened, it refused thousands of handshakes for
want of time, and `tso status` said so. A first call took up to 31 s.

[sharing.md](sharing.md#an-honest-fleet) kept 128 MiB for clients, so that a stolen certificate could not take a gigabyte. We have reversed that,
since the defaults must fit the fleet. It also suspected the small pool for unfinished handshakes, which now has a quarter of the files, not a sixteenth.
We did not try that change apart from the new dialer. With the new retries but neither of those, 32 clients were served on 3 cores, against 3,436.

**Not mended here,** but see [one-handshake.md](one-handshake.md). Both crowds of Go clients miss the 10 s when CPU is this short. The members had closed no connection when we looked: a thousand clients in one
starved process time out on their own handshakes, and each then tries the other members. A limit on handshakes for the whole process
would mend this rig, but a real node has one client. It has not been repeated with clients on machines of their own.
