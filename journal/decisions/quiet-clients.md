# A quiet client fails over as quickly as a busy one

Date: 2027-01-10

- **Problem.** A client that had once met slow servers kept its tries 1 s apart for its next 64 replies, so a failover
  minutes later cost it 1.6 s. And under TLS an idle client whose vouchers were from dead members waited up to 1.3 s,
  though no server had failed.
- **Choice.** Both wait for evidence that there is no queue, and then hurry. A prompt reply ends an old memory of an
  overload, and a cheap probe fetches one. A member's prompt answer lets the client replace a silent member's voucher.
- **Deciding figure.** The first wait fell from 1,629 ms to 76 to 89. The second fell from 457 to 84 ms with one member
  dead, and from 1,334 to 121 with two.

---

All real figures are of processes on five shared cores, with zones 1 ms apart. A failed process is paused, and so
silent.

## An old overload

Clients' packets were 400 ms late, once. After 15 s of rest a server of six fell silent. Its successors knew their
groups 42 to 54 ms later.

| longest wait, ms | |
|---|---|
| 0.3.0's client | 1,629; in earlier runs 1,688, 1,689, 1,661 |
| the memory ends after 10 s, whatever happens (an earlier sketch, on other cores) | 177, 121, 172 |
| a prompt reply ends it, but held tenants sleep on, for a wrong timeout | 285 |
| **a prompt reply ends it, and wakes them** | **89, 76, 88** |

The third and fourth rows had [the list of ousted servers](ousted-servers.md) too, and the 10 s below came later. That
list helps only a client that hears some other server during its wait.

The memory is deliberate. A crowd of clients that each forgot a queue between two calls would make it again
([false alarms](false-alarms.md)), so to forget by time alone is unsafe for clients that call less often than that time.
Now such a client's first timeout sends each standby a request to locate the store. That is two packets, where a copy is
about seven, and a client does it once in 5 s at most. A late reply, or none, leaves the patience as it was.

A prompt reply alone proved too little. A fleet that is only just keeping up has prompt servers too. The scoreboard's
share of slow calls, in percent, as the median of seeds 1 to 4:

| a prompt reply ends the memory | `steady-port-42` | `doubled-port-8` | `doubled-port-42` | `zone-port-8` | `zone-port-42` |
|---|---|---|---|---|---|
| never | 2.6 | 5.7 | 4.1 | 20 | 40 |
| once no two servers have been slow for 5 s | 3.2 | 13.7 | 9.2 | 44 | 48 |
| and there has been no false alarm for 5 s | 3.2 | 13.5 | 4.1 | 26 | 41 |
| **and none for 10 s** | 2.6 | 5.8 | 4.1 | 20 | 40 |

The last version forgets before it counts the reply's own false alarm, which the overload may have left over. On a later
build, the five figures were 2.7, 6.7, 4.3, 23 and 25 with it, and 2.6, 6.4, 4.3, 23 and 22 if the memory never ended.

So a failover within 10 s of an overload is still slow for a quiet client: 667 ms in `failover-after-overload`.

## A dead member

A new client takes two vouchers from the nearest members, and collects spares only while it is in use. After 7 s of rest
its call needs two members to vouch. It used to fetch one more voucher late, and a second only after 1.2 s.

| longest wait of an idle client, ms | one member is silent | both of a zone |
|---|---|---|
| 0.3.0's client | 457 | 1,334 |
| an exchange at each repeat, after a prompt answer (an earlier sketch, on other cores) | 96, 91, 87 | 311 |
| **an exchange 10 ms after a prompt answer, and a second as soon as that ends** | **84** | **121** |

The exchange's own word now counts as a check, as a vouching in a datagram does. Otherwise the call would still wait for
a check, which may go to the dead member. With both members dead, the prompt answer is to the check that follows the
first repeat.

## Left

- A client that is made while a member is dead waited up to 169 ms for its first call, against 176 before. That was not
  traced.
- The crowd of `experiments/strain` was not run. Exchanges need an answer within 25 ms, so they should stop as soon as
  they make a queue at the members.
