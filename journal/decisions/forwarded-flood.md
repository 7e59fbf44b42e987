# A flood of forwarded requests

Date: 2027-01-04

- **Problem.** One sender that flooded a server with requests for many tenants got a share for each, and other clients
  waited for seconds.
- **Choice.** Each sender gets four shares at most, and the server no longer estimates its own capacity when it sheds
  load.
- **Deciding figure.** Under a flood of 2 million requests a second, another client's longest wait fell from over 3 s to
  115–356 ms.

---

Under a flood of 0.2 million requests a second that asked each server to forward, other calls had [waited 1.2 s](client-tests.md#ordinary-calls-during-a-flood).

We could not reproduce that rate's result: with three servers of two readers each, on a shared machine, the longest wait was 6 to 18 ms. At twice the rate we could.
So the cause is saturation, and the earlier run probably had less CPU. A forwarded request reaches saturation sooner than a redirected one, because it is kept on the heap and gets a reply datagram of its own.
The question was why the shedder did not protect the neighbours then.

**Two causes.**

1. Shares were by tenant alone, so a flood that named a thousand tenants got a thousand shares. Each sender, by address and port, now gets four shares at most.
2. The shedder stopped tightening once it served less than 40% of its capacity, and took its best 5 ms for that capacity. A forwarded request is quick to take in and costs its work later,
   so a trace showed a best interval of 2,500 requests where the server kept up about 700. The floor is now a part of the requests read, one in 15, and no capacity is estimated.

Cells are p99 and the longest wait in ms, of a client that asks for other tenants. One run of 3 s each, on a shared machine.

| one sender's flood, for each server | before | with a limit for each sender | and the new floor |
|---|---|---|---|
| 0.4 million a second, 1,000 tenants | 379, 577 | 19, 31 | 16, 29 |
| 0.4 million, all tenants, the client's too, and some that do not exist | 347, 567 | 155, 201 | 129, 145 |
| 2 million, one tenant, 11 requests a datagram | 316, 360 | 368, 514 | 215, 285 |
| 2 million, 1,000 tenants | 2,199, 2,414 | 607, 689 | 150, 230 |

On a quiet 32-core machine, three runs of each build, the longest wait in ms was:

| one sender's flood, for each server | before | after |
|---|---|---|
| 0.19 million a second, all tenants (twice in each run) | 36 to 225 | **16 to 33** |
| 2 million, one tenant | 698, 380, 609 | 240, 291, 208 |
| 2 million, 1,000 tenants | 3,046, 3,066, 3,130 | 115, 356, 224 |

**A wrong guess.** We thought that goroutines piled up to deliver the late replies, and told the shedder when they did. A server had under 30 goroutines, and nothing changed.

**What is left.** At ten times the first rate, neighbours still wait for over 100 ms. The garbage collector took a fifth of the CPU there.
A flood from many ports that also names many tenants still cannot be told from honest load.

## The cost of TLS

We profiled a server under TLS, at 50,000 requests a second from 8,000 clients. System calls took 63% of its CPU, and opening and sealing envelopes 21%. The largest part that is not
cryptography was finding the session, at 6%, which follows three pointers to memory that is seldom cached. A session now holds its ticket, which removes one of them, worth 2.5% in that profile.
The gain is within the noise. On a quiet machine, under a fixed lease, a request took 14.4, 13.7 and 13.0 µs before, and 12.8, 13.5 and 13.3 after. That is 1.36 to 1.53 times the echo's for
both builds, so the bar of no more than the old request path's 1.15 to 1.28 is still missed. We did not run that old build beside them.
