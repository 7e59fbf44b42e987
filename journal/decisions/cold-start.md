# Servers shake a crowd's hands, and secrets outlast a restart

Date: 2027-01-08

- **Problem.** Under TLS a new client needed two handshakes with members, so servers could not help. A silent member
  cost it 1 to 2 s. A restart of the store voided every ticket, and brought a handshake from each client.
- **Choice.** A client pings the members, shakes hands once, with a server if it is one of a crowd, and gets its ticket
  and vouchers by signed exchanges in datagrams. Members save the secrets under their key and the list of revoked keys.
- **Deciding figure.** Offered 5,000 new clients a second for 5 s, the old build left 18,697 unserved, and the new none.

---

Each figure is one run of `tso-lab bench clients --secure`. Those on four cores are from a shared machine.

## Where the CPU went

At 500 new clients a second on four cores, the members took 1.34 cores, of which 0.42 is their usual work. Half of a
handshake is public-key arithmetic, and the rest is flat: TCP, HTTP, certificates' parsing and new stacks.

| option | the members' cost for a client | |
|---|---|---|
| two handshakes, as before | 1.9 ms | |
| leaner handshakes | not built; about half that, by the primitives' times | servers still could not help |
| a handshake of our own, in datagrams | not built | strangers could make members do public-key work from forged addresses |
| a server's pass, and two exchanges | 0.3 ms, by a profile | **chosen:** a member's public-key work follows a cheap check, and TLS still meets all strangers |

A server cannot give the whole ticket, since it must not know the store key. A ticket that was only completed by a
member would let a server fetch a victim's store key, so the member issues a new one. Members' certificates come with
the pass, because an RSA chain fits no datagram.

The price: a member must name a server to a caller that has shown nothing. A referral inside TLS would cost the
handshake that it is to save.

## What each change gained

| change | before | after |
|---|---|---|
| pings: a new client's median and p99 with one member paused, 150 a second | 1,032 and 1,999 ms | 7 and 95 ms |
| the first route is asked of a member that answered the ping: the same p99 | 95 ms | 15, 16 ms; 17 with no fault |
| passes and exchanges: members' handshakes and cores, 500 a second for 5 s | 4,915; 1.34 | 511; 0.87 |
| saved secrets: members' handshakes after a 12 s outage, 3,000 clients | 2,892 | 2,076 |
| no dial for a voucher or an audit while a doubt reaches no member: the same, 2,000 clients | 1,470 | 485 |

## On 32 idle cores

| | before | after |
|---|---|---|
| new clients admitted a second, of 5,000; members and 8 servers on a core each | 370 | 3,645, with the clients' cores full |
| the same, unpinned, with a cheaper key exchange for passes | not run | 4,985 |
| longest wait of 8,000 clients after a 20 s outage of the store | 14.3 s | 7.2, 7.1 s |
| the same, of 50,000 | not run | 13.6 s, with 2,794 handshakes at members |

The aims for those two waits were 3 s and 10 s, so K22 stays. A member also names servers without knowing how busy they
are. Behind one overloaded server each client lost 1 s there, and then overloaded the members.

## Wrong guesses

- **That saved secrets would end the handshakes after an outage.** Most came from audits and vouching, which dialled
  each second throughout, and all connected when the store returned.
- **That TLS was most of the wait after an outage.** With 50 clients and no TLS it is 2.4 s, since members listen for a
  successor for 2 s before they restart the store. With 8,000 clients, their retries keep the servers' and their own
  cores full during the outage. Doubts and their dials are about an eighth of a waiting client's profile.
- **That 50,000 clients fit one IP.** Linux has 28,000 ports to give, so each process of the benchmark has its own.

## The file of secrets

An old file must not revive a retired secret. To read it at the start and retire its secrets later would serve their
tickets for the 6 s of grace. So it is read only once the store has confirmed the list of revoked keys, and that list is
part of its key. This replaces working the store's part of a secret out again from the member's key, which served only
checks, and only at the member that had made the secret. See [the model](../../spec/secrets.pml).
