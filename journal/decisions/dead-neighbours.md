# Dead neighbours

Date: 2027-01-05

- **Problem.** Datagrams for powered-off machines on the same subnet filled a socket's buffer, and blocked those for
  live machines.
- **Choice.** No send waits. A process whose buffer is full goes on with a spare socket on the same port.
- **Deciding figure.** With 40 dead neighbours, 300 round trips to a live one took 0.1 s. Before, 25 were made in 10 s.

---

A review powered off two zones of a subnet, and a client's calls to the healthy third then waited up to 132 s.
Linux keeps a datagram for 3 s while it waits for ARP, and charges it to the sending socket. The client's socket filled, and its sends blocked.
Now no send waits, and a process whose send buffer is full goes on with a spare socket on the same port (`internal/net/udp/sender_linux.go`).
With 40 dead neighbours, 300 round trips to a live one took 0.1 s; before, only 25 were made in 10 s.

Servers and store members had the same fault in another form. Their sends never blocked, but a full buffer dropped the renewals for live members too.
The test for that lost a datagram to the live peer even with a buffer of 4 MiB. Where `net.core.wmem_max` has its long-standing default, the buffer is 416 KiB,
and one dead neighbour can hold 208 KiB. So we reason that two dead members were enough to cost a server its lease.

We tried only the spare socket. We reasoned against these:

| option | why not |
|---|---|
| only stop blocking | The live servers' datagrams are dropped instead, as in the servers' test. |
| a larger buffer | A process without privileges cannot ask for one. |
| a socket for each destination | A client would need 65 sockets, and one reader for each. |
| a second socket for silent destinations | A live server that has lost one datagram would share it with the dead, and stay silent. |
| send less to the dead | The client does, but a server must keep renewing with every member. |

The spare shares the port, because a firewall lets replies through only from the port that was asked. A BPF program keeps arriving packets from it.
If the kernel refuses that program, there is no spare, and a full buffer drops packets. A link that is simply full also gets a spare, and the device's queue then drops the excess.
