# A crowd waits for busy members, and adds less work

Date: 2027-01-08

- **Problem.** After an outage of the store, 50,000 clients waited 13.6 s. New clients beyond capacity slowed each other down.
- **Choice.** In an outage a client sends no needless check, and dials nobody while its doubt waits for CPU. A member says
  when offers queue, and a client without a ticket makes no retries while it gets one.
- **Deciding figure.** With the core's doze too, 50,000 clients waited 8.1, 9.6 and 8.9 s. Without it they waited 14.7 s.

---

The figures below are single runs on six shared cores, which differ by seconds.

## An outage, with 12,000 clients

Two thirds of a waiting client's CPU went to the core's timers, and under a tenth to dials.

| | longest wait, s | members' handshakes |
|---|---|---|
| before | 8.4, 8.4, 8.9 | 2,758, 2,050, 1,741 |
| fewer checks and dials: **chosen**, and not timed apart | 7.7 | 1,145 |
| stalled clients' timers wait for spare CPU | 8.5, 11.2 | 1,768, 1,802 |
| both | 6.0, 6.0 | 1,123, 155 |
| the first, and a draft of the doze | 6.2, 6.5, 9.8 | 376, 740, 739 |
| all three | 7.1 | 409 |

[The waiting timers](../../experiments/waiting-timers.patch) added nothing to the doze, and were dropped.

## New clients beyond capacity

A busy loop made handshakes and offers three times dearer. Four members shared a core, and 6,000 clients came in 8 s.

| | admitted a second | unserved |
|---|---|---|
| before | 101 | 4,291 |
| no retries without a ticket, and offers go before handshakes | 487, 312 | 0, 1,075 |
| no such retries, and a member turns late offers away | 718 | 0 |
| no such retries, and it keeps them and says so: **chosen** | 630, 713 | 0 |
| the same, and offers go before handshakes | 614, 458, 599 | 0 |

Offers that were turned away came back up to 15,000 times a second. All rows but the first also restarted the core after a
slow first ticket, which showed no clear gain, and was dropped. None of this ends K22: behind one overloaded server, clients
still turn to the members' handshakes.

On 32 cores these changes showed no gain. With 4,000 new clients a second at one server, 1 of 6 runs collapsed before, and
4 of 6 after. So did 1 of 3 with the retries put back, and 0 of 3 with one reader at each member. Members with two cores
should have only one anyway, so the runs are too few to tell a loss from chance.

## Passes and saved secrets

- A pass's members are now in the signed info. A server with another list costs its client a handshake at a member.
- An exchanged voucher keeps its 24 h. It buys no value or ticket, and shorter ones would expire among a client's spares.
- The file of secrets is overwritten in one block, so a full volume cannot stop it. A torn write costs only handshakes.
