# Three attacks

Date: 2027-01-04

- **Problem.** A review attacked a TLS cluster in three ways: with large health checks, with requests that made a
  standby's work quadratic, and with secrets that outlived their revocation.
- **Choice.** A connection may send only 32 KiB until it has shown a certificate. The quadratic work was removed, and
  each secret was tied to the authorities that it was made under.
- **Deciding figure.** None; reasoned. Afterwards the health checks grew a member by 1 MiB, where they had taken it from
  26 to 1,215.
- **Superseded in part.** The 32 KiB stand. [Revocation](revocation.md) replaced the marks on secrets, and
  [one request path](request-path.md) replaced the line of relays.

---

A review made these attacks on a TLS cluster. We stopped each in the simplest way that we could find. The options were reasoned,
and only the chosen one was built. Figures are from one run each of the review's own programs, on a shared machine.

## A stranger's large health checks

A health check needs no certificate. A member accepts gRPC messages of a megabyte, for operators' commands, and it quoted an unknown
service's name in its error. With 100 such checks at once, a member grew from 26 to 1,215 MiB.

A limit on that one call would have left HTTP bodies, headers and TLS padding. So the limit is on the socket: until it has shown a
certificate, a connection may send 32 KiB in all. That replaced the handshake's own limit. A few bytes begin a gRPC call, so a stranger
may also have only four under way. The member now grows by 1 MiB. A client with a certificate could still leave large calls unfinished, [until later](sharing.md).

## A quadratic line of relays

A request for 65,536 values fills a relay. Each relay put all of the tenant's other requests in line again, and in the review that cost
servers their leases in 4 runs of 6. Our one run lost no lease, but other tenants' 99th percentile went from 2.5 to 24.5 ms.
A relay now touches only the requests that it takes, and that figure is 3 ms.

## Secrets that outlive their revocation

The documents said to replace the authority and restart the processes. But a restarted member fetched the old secrets from the others, so
after restarts in turn a thief's ticket still worked. And whoever answered at a member's address for a moment could plant a secret that lasted a century.

| option | why not |
|---|---|
| Tell operators to stop everything at once | Revocation would be an outage |
| A member passes on only the secrets that it made | Every ordinary restart of a member would end a third of all tickets |
| Drop all secrets when `ca.crt` changes | Adding an authority would stall every client, while the change spread |
| Give each secret to one authority's certificates | While certificates are being replaced, processes of both must share secrets |

So a secret is marked with the set of authorities that its maker believed. A member uses it or passes it on only over a connection that
was checked against that same set. It has to be the connection's set, and not just the member's present one: a thief can keep a
connection open, and would fetch the new secrets through it. While `ca.crt` stays the same, nothing differs from before.
[Revocation](revocation.md) has since replaced this.

The cost is that a restarted process cannot read tickets from before a change to `ca.crt`. With every process restarted just after one, under load, the
longest wait in three runs was 2.4 s with members first, and 5.1 s with servers first.

No process now accepts a secret that would last over four days. Servers do not know `--ticket-life`, so that flag has a maximum of a day.
