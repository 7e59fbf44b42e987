# Less machinery in the network, the keys and the server

Date: 2027-01-05

- **Problem.** The transport, the certificates and tickets, the shells and the server's core had grown to 10,500 lines.
  We wanted 500 fewer, with every defence kept and no slower request.
- **Choice.** We merged the places that did one job twice, and replaced stored state with straight-line code. We removed
  no defence, and no option that a user can see.
- **Deciding figure.** About 390 lines went, which misses the aim. Nearly every rule that is left has a test that asks
  for it.

---

## What went

| before | now |
|---|---|
| A link kept its connection, socket and backoff in fields, which seven methods changed | One loop makes a connection, carries messages on it, and waits. A link ends when it has nothing to send |
| Renewals and grants went in batches, and other datagrams for peers went one at a time | One `Batch` sends both. Forwarded requests and their replies share a system call |
| A closing endpoint gave its links 200 ms to empty | It closes at once. A server lingers after its handover, and a leader waits for its successor, so we found no use for the wait. Its test went too |
| A frame was read into a kept buffer, and then into growing pieces | Pieces of at most 1 MiB. The sender is authenticated and charged for the frame first |
| Two accept loops, and two ways to hang up on a connection | One of each |
| A goroutine created a member's secrets, 100 ms after its start | The member's tick does, once another member has informed it. That is what the delay stood in for |
| A server and a member each started, failed and stopped in their own way | `shell.serve` |
| Reloading certificates kept a channel for those who waited | They wait for a lock |
| The log's queue passed a marker along to flush | It counts its lines |
| A client's cache of tickets kept its own copy of the store's members | It asks the connection for them |
| A server dropped lost groups in one pass, and took up new ones in another | One pass |
| A tenant's allowance had a copy of its limit, and was swept | It lasts as long as the limit |
| The fallback swept its peers every minute | It forgets them all when it is full, as the resolver does |

Three things are slightly worse. A datagram that the kernel refuses is no longer logged; a link's failures and
`tso_peers_without_datagrams` still show that a peer is out of reach. A server that is sent a whole view forgives its
limited tenants their debts, as a new primary does. And a link's first retry comes after 50 ms, and not after 25 to 50.

## Secrets come back along the link

Each process kept a second TLS connection to each member, for an HTTP long poll of the secrets and the revoked keys. Now
the member writes them back along the link that the process has dialled anyway. That took out 80 lines, one HTTP route,
and that second connection. Each property of the poll needed a new home:

| property | before | now |
|---|---|---|
| A process believes only a member that it has dialled | It dialled the poll | It reads only its own outgoing links, and checks the member's certificate again for each line |
| Until it knows the revoked keys, it trusts only DNS | The poll left out the IPs that members were heard from | It records no such IP until then |
| A broken connection is noticed | An empty answer every 2.5 s | An empty message every second, which also keeps the link from ending as idle |
| A revoked process is told so | A 403 | The link's first byte. Only a member's refusal counts |
| Known members may answer before a caller does | 2 s from each caller's first message, in a table | 2 s from the start. A thief could always call at the start, so the table bought nothing |

We only reasoned about the simpler way, in which a member sends the secrets as an ordinary message on its own link. A
thief who has a member's key could then inform a starting process from any address.

Two things are slightly worse. A starting process can take a second longer to find a member that has moved ahead of
DNS. And a member sends its whole list of revoked keys again whenever a link is replaced, which is about twice an hour.

## What had to stay

These were only reasoned. None was built or switched off.

| candidate | why it stays |
|---|---|
| One encryption scheme for clients' and peers' datagrams | Servers share the tickets' secret, so a ticket cannot prove which server is speaking |
| One fair queue for handshakes and for reads | Handshakes need the newest first, and an account of time. Reads need the oldest first, and cannot afford a search |
| `x/net`'s batches of packets | They wait in Go's poller, whose cost is why [the sockets are our own](sysmon.md) |
| `cipher.NewGCMWithRandomNonce` | About ten lines, but it copies each datagram that it decrypts in place |
| A library's LRU for tickets, or Prometheus's histogram for waits | Each would add a lock or atomic operations to a request |
| Retrying a long backlog only every 20 ms | No test needs it, but [a run at the peak](peak.md) had a step of 72 ms without it, and a lease can be 30 ms |
| Go's `io.LimitedReader` for strangers, and one parser for `ca.crt` and `revoked.crt` | Under ten lines each. The first hides why a connection ended, and the second refuses bundles that work today |
| Forwarders by zone, the callers' expiry, a secondary IP, and macOS | Users can see each of them |
