# A fleet that starts at once

Date: 2027-01-04

- **Problem.** When thousands of clients started at once on gRPC streams or TLS, their own redials and retries kept most
  from being served.
- **Choice.** A client dials less and waits longer for a slow member. A member turns away a handshake that has queued
  for 2 s.
- **Deciding figure.** Of 8,000 clients, 94% had nothing after 10 s. Afterwards the last was served in 3.3 to 5.9 s.
- **Superseded in part.** The rules for dialling are now in [one dialer](dialing.md), with other waits. Handshakes are
  taken [newest first](handshakes.md).

---

Of thousands of new clients that used only gRPC streams, 76 to 93% had nothing after 11 to 15 s
([datagrams.md](datagrams.md)). So had most of 4,000 TLS clients of a starved store ([security.md](security.md)).
The promise is 10 s. All figures here are from loopback, on a shared machine at a load average of 7 to 70.

## The rig's part

We counted how each dial and stream ended. 4,000 clients in one process need 8,000 connections, and began 173,000. Another
25,000 dials failed on the process's limit of 20,000 files, which no real client would meet. So we took 8 processes of
1,000 clients, with three members sharing 2 cores and one server on 2 more. It collapsed as before: the fault was ours.

## Streams

The slower a member was, the more it was given to do:

1. A slow dial was joined by another every 250 ms. Now there is one more at most.
2. After 2 s without a reply the client hung up, lost its place, and dialled again. Now a connection that TCP has made
   gets 8 s to be taken up, and silence counts from then.
3. Within 150 ms a client had dialled all three members. Now the first gets one to two seconds.
4. Retries piled up on streams that lose nothing. The members were too busy to renew the server's lease, so clients went on
   waiting, and asking the store. Now a member is asked about a tenant once, until it next replies.

| 8,000 clients; each figure is a run | connections begun | the last is served, s |
|---|---|---|
| before | 215,000 | 94% unserved after 10 s |
| with 1 and 2 | 115,000 | 58% unserved after 10 s |
| and 3, dropping requests for other members | 43,000 | 4.8 |
| and, as a stream opens, sending only each tenant's latest request | 44,000 | 5.2; no fewer requests, so dropped |
| with 1 to 3, holding requests for other members | 33,000, 36,000 | 9.6, 9.9; in the second, no lease for 9 s |
| **with 1 to 4** | 28,000 to 31,000 | **3.3, 3.3, 5.9** |

The machine grew quieter meanwhile, so we ran the first and last rows again, back to back: 81% unserved, and 3.2 s.
The 4,000 in one process, with a store that had cores to spare, then took 2.2 s and 28,500 connections before, and 1.1 s
and 8,100 after. Their collapse had needed the busy machine.

Dropping was given up by reasoning: a client that falls back from UDP tries each member only once in 3 s, and a dead one
could have taken every turn. Our earlier guess, that patience alone was lacking, was a quarter of the answer.

Clients that find UDP blocked by themselves already spaced their dials, and never collapsed here: 5.1 s before, and 4.8 s
after, one run each.

## Handshakes

A member computes few handshakes at once, in order, and hangs up on a stranger after 5 s. In a line that long, each is
begun just as its time runs out. Now one that has waited 2 s is turned away before it has cost anything.

| 4,000 clients; the three members share one core with | the last is served before, s | after |
|---|---|---|
| 3 busy loops | 10.3 | 9.3 |
| 9 | 13.9, 20.0 | 7.6, 9.9 |
| 24 | 40% unserved after 25 s | 12.6 |

## What is left

- A store with too little CPU for a crowd's handshakes still takes over 10 s.
- In all three runs of the streams' last row the server's lease lapsed, for 1.7 to 4.9 s at a stretch. That was mended
  later: see [admission.md](admission.md).
- A new stream client whose first member is paused or cut off waits up to 2 s, where it waited 50 ms.
- None of this was repeated across machines.
