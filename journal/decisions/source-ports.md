# A flow that keeps losing datagrams moves to another source port

Date: 2027-01-10

- **Problem.** Switches choose among equal paths by a hash of the ports. Every sender kept one source port for life, and
  so kept a bad path. A client whose flow lost a quarter of its packets had a p99 of 39 to 52 ms after 20 s.
- **Choice.** One rule, in `core/flow`, for clients, servers and members. A flow moves once it has lost three datagrams,
  and one in twenty, over more than a second. Every second move leads back to the usual port.
- **Deciding figure.** That client lost 103 datagrams, and from 5 s after the fault its p99 was 1.1 to 1.6 ms, as a new
  client's is. That is one run of real processes under TLS.

---

## What counts as a loss

No message is new. Neither end knows in which direction a loss was, so both count it.

| flow | evidence |
|---|---|
| client to server, and its replies | No reply in 2 s, while some server has acknowledged one and there is no long queue. |
| server to member, and back | A renewal that says that the last grant was missed. |
| forwarder to primary, and back | A forwarded request that is a repeat. It needs version 5. |
| any two processes | The notice on their link that no datagram arrives, [if one was sent](../bugs/starting-member-moved-its-ports.md). |

**Not covered.** A flow between two members that is lossy and not dead: nothing counts lost heartbeats. A client's flow
to a member: it asks the members in turn. TCP links keep their ports until they stall and are replaced.

## Options

- **Move at every timeout,** as Linux draws a new flow label. It needs no threshold. But every failover and every queue
  would make each of 50,000 clients open sockets. Not built.
- **A new socket for all of a client's flows.** With 60 servers and one bad path in eight, no socket is good for all.
- **Send from all ports in turn.** That spreads the loss over every flow, and leaves nothing.
- **Go through the spares in a row.** A firewall may admit only the usual port. A flow then had four dead ports before it.

## Cost

Up to four more sockets in a process, opened only when needed. A datagram from a spare port takes a system call of its
own. Late grants count as missed, so a starved server's flows move too, which does no good. There are five new constants.

## The kernel's losses

An agent now has the same two counters and log lines as a server. `tso status` names a server or member whose kernel has
lost datagrams in three checks in a row, 5 s apart. The first idea was to list any loss for a minute, as for closed
connections. But every long stall overflows a socket, and the status would be bad for a minute after each.
