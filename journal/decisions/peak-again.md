# The peak, with leased forwarding

Date: 2027-01-05

- **Problem.** The retry budget, leased forwarding and cheaper leases had been judged only in the simulator and on one
  machine.
- **Choice.** Keep them. Mend the two bugs that real machines showed, and look next at the client's own delays.
- **Deciding figure.** At the peak, p99 fell from 185–262 ms to 101–120, and the busiest tenants' from 240–371 to
  120–143. But the typical longest wait is still 0.4 to 0.6 s, with a fault or without, against an aim of 0.15.
- **Superseded in part.** These figures are of leased requests. Now
  [every request is confirmed](../bugs/leased-requests.md), and the peak has not been run since.

---

Old is d90de2f with the new generator. Every run was under TLS, with a thin echo, on shared VMs whose network is
tunnelled in software. Every call was answered, and no check found a violation. Times are in ms unless marked.
*Typical longest* is the median, over the load machines, of each one's longest wait.

## On 45 machines

21 servers, 1.05 million requests a second, Zipf 1.3. The builds ran alternately. New is 365641d.

| | old | 72196b5, before leased forwarding | new |
|---|---|---|---|
| p99 of the 5 busiest tenants | 89, 106, 97 | 89, 81 | 51, 66, 60 |
| over the echo's | 2.4, 2.6, 2.8 | 2.4, 2.6 | 2.3, 1.9, 1.9 |
| p99 of the rest | 55, 63, 48 | 53, 43 | 36, 46, 41 |
| over the echo's | 1.5, 1.5, 1.4 | 1.4, 1.4 | 1.6, 1.4, 1.3 |
| the busiest primary stops: typical longest | 306 to 554 | 251 to 582 | 135 to 428 |
| a zone stops: typical longest | 417, 748, 428 | 726, 746 | **633, 637, 815** |
| it returns | 587, 591, 500 | 272, 280 | 463, 269, 445 |
| the longest wait of all | 1.0, 1.4, 0.7 s | **25, 5.9 s** | **9.5, 9.4, 6.5 s** |

The medians hid the last row, which is a broken promise. One call of a very busy tenant waited while its later calls
were served. The client puts off a retry while earlier datagrams to the same server are being answered, and told that by
their numbers. After a change of forwarder it compared one server's numbers with another's. It now remembers the server
(65cf50d). The new build also had [a bug in its anchors](audit.md#after-leased-forwarding). Neither showed again at the
peak. An earlier look at 72196b5, with one run and no zone's loss, had shown nothing.

## The whole peak

60 servers, 3 million requests a second, Zipf 1.0, three runs of 100 s each, alternately. New is 65cf50d.

| | old | new | aim |
|---|---|---|---|
| median; the echo's | 33, 29, 30; about 20 | 31, 33, 31; 21 | |
| the echo's p99 | 93, 75, 89 | 66, 66, 55 | |
| p99 of the 8 busiest tenants | 371, 240, 312 | 143, 143, 120 | |
| over the echo's | 4.0, 3.2, 3.5 | **2.2, 2.2, 2.2** | 2 |
| p99 of the rest | 115, 101, 120 | 101, 106, 85 | |
| over the echo's | 1.2, 1.4, 1.4 | **1.5, 1.6, 1.5** | 1.3 |
| the busiest primary stops: typical longest | 754, 730, 716 | **520, 634, 609** | 150 |
| another server stops | 602, 500, 593 | **402, 492, 383** | 150 |
| two spans of 3 s with no fault | 482 to 581 | 286 to 493 | |
| the echo's, in those spans | 204 to 261 | 74 to 96 | |
| a zone was cut off for 20 s: longest wait from the repair on, s | 6.1, 5.2, 5.3 | 4.6, 3.5, 3.7 | 5 |
| the store was dead for 20 s: the same | 4.5, 4.1, 4.9 | **5.4, 5.5, 5.8** | 5 |
| the servers' cores | 49, 47, 46 | **54, 54, 54** | |

- The rest's ratio got worse because the echo got better: it shares the queues that our packets fill.
- Both builds ran with `--batch-above 40000`. Without it, [the generators](backlog.md) made both take over 10 s after
  the store's outage. The waits from a repair on come from figures for whole seconds, so they may be up to 1 s too low.
- The new build is a second slower after the store's outage. We have not traced that.
- No server that had only stalled was deposed in the new build's runs, and its leases' median was 62 to 72 ms.

## Where the longest wait comes from

It is as long with no fault as with one, so the failover is not the limit. The echo has a seventieth of the calls, so
its longest wait is no fair floor; but it shows no stall of the machines that is anywhere near as long.

The scoreboard's `long-tailed-paths` has round trips of about 20 ms, spells of 70 ms, and a loss of 1 packet in 2,000. We
switched off three of the client's rules there, under one seed. These are the figures of tenants that are not forwarded.

| switched off | median | p99 | p99.99 | longest |
|---|---|---|---|---|
| nothing | 19 | 124 | 214 | 255 |
| the gap between datagrams behind a queue | 14 | 119 | 169 | 195 |
| paying for retries | 19 | 126 | 223 | 283 |
| discarding a reply that is not [fresh](fresh-replies.md) | 19 | 99 | 217 | 256 |
| all three | 14 | 77 | 132 | 146 |

So the client takes a slow spell for a queue, and throws away replies that the spell has delayed. Each rule protects
something else, so we have changed none yet. That this also explains the real machines' waits is a guess. A first guess,
that the retry budget runs dry on such paths, was wrong. With independent delays and no spells, no rule mattered much.

## How few servers

One run each, of the new build; p99 over the echo's. The servers have four cores, of which the tunnel takes over one.

| servers | requests a second for each | the rest | the busiest | all |
|---|---|---|---|---|
| 60 | 50,000 | 1.6 | 2.3 | 1.9 |
| 48 | 62,500 | 1.5 | 2.3 | 1.9 |
| 40, after 60 lost a zone | 75,000 | 1.7 | 2.6 | 2.2 |
| 32, after 48 lost a zone | 94,000 | 2.6 | 3.4 | 2.8 |

While the zone was being lost, the typical longest wait was 1.3 s with 60 servers, and 1.5 s with 48.
