# A crowd of clients under TLS spent its CPU on needless dials

Date: 2027-01-06. Found by `experiments/strain`.

- **How it showed.** After an outage of the store, 8,000 clients on 10 cores [took 20 to 40 s](lasting-overload.md)
  to be served. Of 3,000 new clients that started together on three cores, over half had nothing after 40 s.
- **Causes.** We counted each kind of dial in one process of clients, second by second.
  1. **In the outage,** every client tried all the members for a ticket once a second, and opened streams to them too.
     That took about a third of its CPU. The process was seconds behind when the store returned.
  2. **After it,** only the member that had made a ticket's secret could pass that ticket's check. A client that did not
     find that member in a second fetched a new ticket, though the servers accepted the old one.
  3. **A late answer counted as none.** Members vouched in datagrams, but a busy client read the answers too late to call
     them fresh. It fetched more vouchers, opened streams to members, and in the end to every server.
  4. **At the start,** every dial [went ahead without a turn](handshake-turn.md) after 1 to 3 s. So all handshakes
     ran together, timed out, and began again. A client's second handshake also stood behind all the others' first.
- **Fix.**
  1. While servers answer under its ticket, a client tries for a new one once in 2.5 to 5 s, plus ten times its last
     wait for CPU. It opens no stream to a member until a new ticket has failed to help (`net/clientconn/outage.go`).
  2. Two members that vouch count as a check. Vouchers outlast a restart, so no handshake is needed.
  3. A client dials for a voucher or a check only when answers have stopped coming. Time in its own line for a handshake
     counts against no member.
  4. At most 256 dials of a process are under way without a turn, and at most 256 first handshakes stand in the line
     (`base/dial/turn.go`).
- **Security** is as it was. A member vouches only if it is current and its list of revoked keys is the ticket's, which
  is what a check shows. Such a check takes two members, where any other takes one, and lasts the same 7 s. A retired
  ticket is still replaced at once.
- **Result.** Each figure is one run on a shared machine. The clients and six members shared four cores, and the servers
  had three. The store was dead for 20 s.

  | the longest wait, and the connections accepted | before | after | without TLS |
  |---|---|---|---|
  | 2,000 clients, 6,000 calls a second, 12 servers | 14.7 s, 15,247 | 5.0 s, 4,101; 7.6 s, 7,311 | 2.8 s, 455 |
  | 3,000 clients, 10,000 calls a second, 24 servers | 46.3 s, 22,872 | 15.7 s, 9,777 | 6.8 s, 6,258 |

  Drafts took 4.2 s in the first row, and 10.2 s in the second, where the servers were over 90% busy before the fault.
  The first row's other figures are from before the [rescues](very-lossy-client.md) were added. New clients that
  started together made exactly two handshakes each. On four cores that the whole cluster shared, 3,000 were served in
  7.7 s, and 6,000 in 13.8 s.
- **Cost.** A client that needs a route from a restarted store, while servers only refuse it, waits up to 5 s for its
  ticket, where it was 1 s. If its process is short of CPU, that can be over 10 s. Where UDP is blocked to the members
  alone, the search's stream to one opens a second later.
- **What is left.** Two handshakes for each client are needed, and can take over 10 s. A process that is seconds behind
  still dials a second member while the first one's answer waits to be read. And some clients open streams to
  servers during the outage, about one in forty each second; we did not find out why.
  `TestCrowdUnderTLSIsServedSoonAfterAnOutageOfTheStore` needs 16 idle cores. Its script [was run later](lasting-overload.md#measured-again), and was late.
- **Tests.** In `./test`, `TestClientsSeldomDialAStoreThatIsDown` and
  `TestClientWithVouchersNeedsNoHandshakeAfterARestartOfTheStore`. In `./internal/base/dial`,
  `TestCrowdWhoseTurnsDoNotComeHasFewHandshakesUnderWay` and `TestSecondHandshakeDoesNotStandBehindACrowdsFirstOnes`.
  The third fix has no test of its own.
