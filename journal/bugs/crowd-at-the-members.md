# A crowd of clients kept the members overloaded

Date: 2027-01-08

- **Symptom.** [The first run of the target](../decisions/target.md) stopped serving before its first fault, and never
  recovered. Each member dropped 27,000 to 86,000 datagrams a second, and the store changed its leader every few seconds.
- **Cause.** A client that is served sends the members about one datagram a second. One that found them slow sent about
  30, and began to dial them. Only datagrams to servers had a budget.
- **Fix.** Every loop that asks the members now has a few quick repeats, and then slow ones.

---

## Why no test had shown it

The loops are in the client's shell, which the simulator does not run. On one machine, 50,000 clients run out of CPU before
the members do. And 8,000 clients that each send 30 datagrams a second are still within what six members take.

`experiments/peak/narrow-store` shows it on two cores, by giving each member only so many packets a second. With 1,500
clients and 1,000 packets, the usual load is a quarter of the limit. After a disturbance of 6 s, the members were still offered
twice their limit 20 s later, and calls had waited 17 s. A pause of 1 s was not enough to start it.

## What multiplied

| loop | before | now |
|---|---|---|
| vouching | every member with a voucher, every 0.15 s | two members, three times quickly and then once a second |
| revocation checks | one member every 0.15 s | five times quickly and then once a second |
| streams and handshakes for those | up to five dials a second | two, and then one in 5 s, while servers answer datagrams |

Pacing those three was not enough by itself. Counted by the place that sent them, most packets then came from doubts about the
ticket, and from the tunnel: each slow connect began an examination of ten more dials.

| also changed | offered, in times the limit, 12 s after the repair: narrowed; paused |
|---|---|
| a doubt is one ping for each member, and only a refusal or a long silence brings a handshake | 3.1; 2.7 |
| no tunnel to a silent member, paced exchanges, and no stream for a check while a member vouches | 1.2; 1.1 |
| a repeat waits for the last round trip | 0.4; 0.3 |

Each row includes those above, and is one run. With all three, the offer is below the limit 6 s after the repair. Waits of
a fixed 50 to 200 ms had been enough to sustain the overload, since the queue was 300 ms long.

It was a wrong guess that Raft shared a socket with the clients.

## At full size

With all of that, 50,000 real clients still stopped the store, at 64b02248. A member read at most 35,000 to 50,000
datagrams a second, and half of that once handshakes took its CPU. It had one goroutine for all clients. At d2152258 it had
up to four, a cache of twice as many sessions, and eight cores in place of four, and quiet clients dozed in outages. No
member then dropped a datagram while there was no fault, and the target ran. We did not measure those changes apart.

## What the pacing broke

| found by an outside check | cause | fix | longest wait before; after |
|---|---|---|---|
| half of a client's packets are lost | slow repeats, and a false queue in the core | a prompt answer makes repeats quick again | 11.4; 8.0 to 9.4 s, before the core's fix |
| a blackout, two dead members, and no UDP to the rest | dead members used up the dials | no budget unless a member answers datagrams | 15.6; 5.7 to 8.1 s |
| the same with UDP, but the members lost their secrets | a vouching ended the doubt, which dialled only the dead | it goes on, and dials all | 13.7; 5.5 to 6.8 s |

`narrow-store` still recovers with the last two fixes, in 4 and 8 s. They have not run on many machines.
