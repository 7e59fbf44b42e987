# A storm of handshakes

Date: 2027-01-04

- **Problem.** After a few seconds without CPU, impatient callers began more TLS handshakes than could be finished, and
  the cluster never recovered.
- **Choice.** Both sides limit the handshakes that are under way, and take the newest first. The cluster's own processes
  have a slot to themselves.
- **Deciding figure.** The longest wait fell from 41–50 s to 5.3–13.8 s, with the 8 s of starvation included.
- **Superseded in part.** Addresses now get [equal shares](sharing.md) of the handshakes, and the other dialers
  [became one](dialing.md).

---

`TestChaosUnderTLS` failed on a cold machine of two cores. A review made that repeatable: run the test on two CPUs
under the race detector, and add eight busy loops for 8 s. In our three runs of that, tenants waited 41 to 50 s, which is until the
load gave up. Restarted processes could not reach their peers all that time. The starvation had ended, and its effect had not.

All figures are from loopback, on a shared machine at a load average of 4 to 23.

## The cause

The test's HTTP load acts as a script would. Twenty calls begin each second, each attempt makes a new connection, and an attempt
is given 500 ms. After a stall, over a hundred callers are retrying, and together they begin more handshakes than can be
finished. A handshake that ends late serves nobody, so the callers stay, and more arrive. Three things kept that going.

1. **A dialer began a handshake for every attempt**, and `net/http` went on with it for up to 5 s after the request had timed out.
   The dialer pays first: in a profile of the test's process, making the hello was 56% of its handshakes' time.
   That process also carries the test's network, so every packet waited behind those handshakes.
2. **An acceptor took handshakes in order of arrival**, from a line of up to 2 s. A caller with a shorter timeout was never served.
3. **Peers stood in the same line**, and their own timeout was those same 2 s.

## What we tried

| | runs | the longest wait |
|---|---|---|
| before | 3 | 41 to 50 s |
| the acceptor begins the newest first, finishes before it begins more, skips those who hung up, and keeps a slot for peers | 2 | 42, 50 s |
| and a dial ends with its request | 2 | 40, 42 s |
| **and a dialer has 4 handshakes under way to an address at most, the newest first** | 13 | 5.3 to 13.8 s |
| the same with 2 | 4 | 1.7 to 11.3 s; three were over 10 s, so no better |

The first three rows began the starvation 8 s into the test, and the others at various moments.

Our first guess was the acceptor's line, since the members logged the failures. But in this test no acceptor could have helped: the
dialer's CPU was gone before a hello left it. We kept the acceptor's change because it mends a failure of its own, with stock clients
that we cannot change. In `TestImpatientCallersAreAllServedOnceStarvationEnds`, none of 60 callers was served in 10 s before it, and all are in about 3 s after.

We first gave the acceptor one slot for every two threads. With 12 slots sharing one processor's worth of time, every handshake was late again, so there are 4 at most.

We did not try a cheaper key exchange. It would give up the protection against quantum computers, and only move the point of collapse.

## The result

The waits above include the 8 s of starvation, which the test's judge cannot see. So with the busy loops the test still failed in 6 of the
13 runs, each time for one HTTP call that waited 10.0 to 13.8 s. We timed eight of the runs from the end of the starvation. In seven, every call was answered and the
cluster was whole 1.5 to 6.9 s later. In the eighth, no call waited longer than 5.3 s at all.

A crowd gains too. 3,000 new clients began at once, three runs each:

| the cluster has | the last is served before, s | after |
|---|---|---|
| one core | 4.7, 7.2, 4.1 | 3.5, 3.3, 3.0 |
| four | 1.6, 1.5, 1.5 | 1.1, 1.9, 1.1 |

## Other dialers

We read these, and changed nothing. A client has one handshake for a ticket under way at a member, and gives it the 5 s that the member does.
A stream or an operator's command has one connection to an address, and gives it 8 s. `tso status` drops its connections once, after a
second, and then waits. So none of them begins a second handshake while its first could still finish, except that once.
Peers' links did, after 2 s, and now wait 5 s.

## What is left

- The newest-first order is not fair. While the overload lasts, a caller is served or not by luck.
- A stock client that begins handshakes without limit can still use up its own CPU.
- Anyone can claim to be a peer in a hello, and so crowd the peers' slot. **Superseded:** that
  [has been fixed](../bugs/false-hello.md).
