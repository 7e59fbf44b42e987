# Less machinery in the network, the keys and the server

Date: 2027-01-05

- **Problem.** The transport, the certificates and tickets, the shells and the server's core had grown to 10,500 lines.
  We wanted 500 fewer, with every defence kept and no slower request.
- **Choice.** We merged the places that did one job twice, and replaced stored state with straight-line code. We removed
  no defence, and no option that a user can see.
- **Deciding figure.** About 300 lines went, which misses the aim. Nearly every rule that is left has a test that asks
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
| A server dropped lost groups in one pass, and took up new ones in another | One pass |
| A tenant's allowance had a copy of its limit, and was swept | It lasts as long as the limit |
| The fallback swept its peers every minute | It forgets them all when it is full, as the resolver does |

Three things are slightly worse. A datagram that the kernel refuses is no longer logged; a link's failures and
`tso_peers_without_datagrams` still show that a peer is out of reach. A server that is sent a whole view forgives its
limited tenants their debts, as a new primary does. And a link's first retry comes after 50 ms, and not after 25 to 50.

## What had to stay

These were only reasoned. None was built or switched off.

| candidate | why it stays |
|---|---|
| Send secrets back along a process's own link, in place of the long poll | The best that is left: about 70 lines, and half of a member's connections. But links end when idle, a revoked process is told so by HTTP, and the tests' thieves use the poll. It needs a security review of its own |
| One encryption scheme for clients' and peers' datagrams | Servers share the tickets' secret, so a ticket cannot prove which server is speaking |
| One fair queue for handshakes and for reads | Handshakes need the newest first, and an account of time. Reads need the oldest first, and cannot afford a search |
| `x/net`'s batches of packets | They wait in Go's poller, whose cost is why [the sockets are our own](sysmon.md) |
| `cipher.NewGCMWithRandomNonce` | About ten lines, but it copies each datagram that it decrypts in place |
| A library's LRU for tickets, or Prometheus's histogram for waits | Each would add a lock or atomic operations to a request |
| Retrying a long backlog only every 20 ms | No test needs it, but [a run at the peak](peak.md) had a step of 72 ms without it, and a lease can be 30 ms |
| Forwarders by zone, the callers' expiry, a secondary IP, and macOS | Users can see each of them |
