# Machines that are restored from a snapshot

Date: 2027-01-04

- **Problem.** A virtual machine that is restored from a snapshot of its memory repeats its counters. A restored client
  could then take a replayed reply, and return a duplicate.
- **Choice.** Every number that must not repeat is drawn from the kernel when it is needed. The store also notices a
  server whose renewals have gone back.
- **Deciding figure.** None; a snapshot can defeat each other option. A draw costs 46 ns, or 350 ns on older kernels.
- **Superseded in part.** "Only equal losses still hide each other" was wrong until
  [replies had to be fresh](fresh-replies.md).
- **Superseded in part.** See the later work on [servers](../bugs/restored-server.md) and [members](../bugs/restored-member.md).

---

A client's request IDs and nonces started at random and then counted. A review set both counters back, as
restoring a virtual machine would, and replayed a recorded reply: the client returned a duplicate. It also sealed two
different requests under one AES-GCM nonce, which gives away the means to forge.

**The rule.** Nothing in a process's memory decides a number that must not repeat. Each such number comes from the kernel
when it is needed, because the kernel reseeds its generator on a restore. Cores already took a generator from their shell, so
the shell now gives them one without state (`internal/base/entropy`), and the simulator still gives them a seeded one.

| option | cost | verdict |
|---|---|---|
| a counter, or a generator in the process | none | a snapshot copies it |
| random bytes drawn in batches | not measured | a snapshot copies the rest of the batch |
| a counter that restarts when the clock jumps | not measured | a hypervisor can restore the clock too |
| the kernel, for each number | 46 ns through the vDSO; 350 ns as a system call, which is what Linux before 6.11 needs | chosen |

A client draws once a request, and twice under TLS. A server draws once a reply under TLS: opening a request and sealing its
reply went from 345 ns to 395 ns, with no allocation. These are three runs each on a busy machine.

## The same fault elsewhere

Each of these but the last two has a test that failed before.

| what | what went wrong | now |
|---|---|---|
| relay IDs | a restored standby passed on a recorded reply | random. A reply that comes after its relay has ended can no longer be dated, so a late refusal does not end a primary's spell of silence, just as a late timestamp never did |
| rounds of renewal | recorded promises confirmed a restored primary's requests | each round has a nonce, which a promise repeats |
| the allocator | see below | |
| nonces of replies, and of peers' datagrams | they repeated | random. The peers' count remains, to drop replays |
| a client's anchor | the time that the client's clock had lost hid a later freeze of the primary | the anchor ends when either clock loses time. Only equal losses still hide each other |
| incarnations, members' nonces, tokens of reads, IDs of commands | they came from generators in memory | from the kernel (reasoned) |
| the Python example | OpenSSL's generator is in memory, so a whole TLS connection could be replayed | it adds the kernel's bytes before each connection (reasoned) |

## A restored server

Our first guess was that the store had this covered, since it ignores a round whose number it has seen, and revokes a
silent server. But it revokes a server only if another is well. When the simulator restored the whole fleet, the round
numbers caught up, the old leases resumed, and the old allocators issued duplicates. With snapshots a minute old, nobody
was served within 10 s instead.

Round numbers cannot show a restore, because they catch up. The latest round that a *majority has promised* cannot catch
up without the members' help, so each renewal now names it. A member that has heard of a later one promises nothing, and says
which. If the server does not remember completing that round, it drops its incarnation, as a new process would.

A round's completion is reported only with the next, so this needs the original to have run for two more rounds. We restored
the fleet in no time at all, under a 250 ms lease, and counted the failures in 40 seeds:

| age of the snapshot | 10 ms | 30 ms | 60 ms | 100 ms | 150 ms | 200 ms | 300 ms, 2 s, 1 min |
|---|---|---|---|---|---|---|---|
| the clock is restored too | 23 | 26 | 11 | 0 | 0 | 0 | 0 |
| the clock runs on | 23 | 37 | 27 | 27 | 35 | 37 | 0 |

No protocol closes the rest while a leased request is answered from memory alone: the server has seen nothing that could tell it.
A store member that is restored has an old log and believes itself proven. We have not mended that.
[guarantees.md](../../docs/guarantees.md#when-a-machine-is-restored-from-a-snapshot-of-its-memory) lists these cases.
