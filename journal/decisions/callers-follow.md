# Callers follow tenants and restores

Date: 2027-01-10. The stores' side is in [cells.md](cells.md).

- **Problem.** A client whose tenant had moved got a final "unknown tenant". One whose cluster had been restored refused the
  successor, even at the same addresses, so every database node had to be restarted.
- **Choice.** A router above unchanged one-cell clients, with one search for each tenant. Members give their cluster's descent
  with every answer, and the shell starts a new core for a later cluster of its line.
- **Deciding figure.** Under TLS, a running client is served within 3 ms of a restore. It was never served before.

## Finding a tenant

| option | verdict |
|---|---|
| Cells inside the core, as more stores | Not built. Every rule of retries, tickets and revocations is about one cluster, and each cell may have its own authority. |
| Follow the source's word to the named cell, and ask no other | Not built. The source may be dead or retired, and a first call has no word to follow. |
| Dial whatever cell the source names | Not built. It needs a certificate for that cell, and lets one cell send a client anywhere. |
| A search for each call, with a timer for each | Not built. An agent holds 131,072 calls, which would all poll the other cells. |
| One search for each tenant, and one sweep of 25 ms in place of timers | Chosen. A served call reads no clock in the router. |

**"Unknown" was the hard part.** The first design had the holder say "deleted". But records of deletions are dropped, after which
the destination knows nothing, just as before an arrival. So the destination says "arriving" from its reservation on, which the
earlier model had found needless. [search.pml](../../spec/search.pml) shows that two more rules are needed: every cell must
repeat its answer after any news, and the answers must not lead in a circle. With those, the numbers of moves need not be sent.

**A probe is a real call,** since the core has no way to ask only whether a cell has a tenant. Its values go to the oldest waiting
call, so a tenant with a limit of one request a second does not wait a second after each move.

**A dead cell must not overload the others.** Each of its tenants is looked for elsewhere by every client, so those questions
back off from 0.1 to 2 s. Only an arrival is polled quickly, at a quarter of the wait so far. A dead cell's calls would also fill
the 4,096 places of a library's connection, since the core sheds nothing in a whole cluster's outage. So the router does.

## Waits and costs

All are of three cores of a busy machine, which ran both cells and the client. `go test ./test/cells -run Waits -v -waits` moves all
tenants to and fro eight times, while one client keeps asking for each. The figures are each transfer's longest wait.
It offers 5,000 calls a second; the other rate was of an earlier version.

| tenants; calls a second | probes | ms |
|---|---|---|
| 20; up to 20,000 | | 32 to 89 |
| 1,000; 5,000 | all may go to a store | 109 to 229; median 161, of 24 |
| 1,000; 5,000 | beyond eight, only to servers | 65 to 179; median 124, of 24 |
| 1,000; 20,000 | all may go to a store | 211 to 464 |
| 1,000; 20,000 | beyond eight, only to servers | 214 to 778; under TLS, 197 to 335 |

A store answers one client about 14 questions in a round trip and a read, and the first design asked the source three times for
each tenant. Sparing it gained a quarter. At 20,000 calls a second it gained nothing, and 250 ms was missed. The three cores are
the likely cause, but that was not shown on a larger machine.

`BenchmarkQuickCall`, with one cell, took 1.72 µs a call before (1.58 to 2.01) and 1.86 after (1.68 to 2.06), in five alternate
runs, with the same 2 allocations and 477 bytes. The first version had 3 and 525: a list escaped through an interface, and a
pending call had outgrown its class of size. In `BenchmarkCells` the router adds 1.4 µs and one allocation to a call.

## Old clients

A datagram cannot grow a field that release 0.3.0 would skip, since its end already holds the ousted servers. A route or a
forwarder could carry the cell's name, but 0.3.0 would look it up and ask it. So a request has a flag, and one without it gets only
a new reason beside "unknown tenant". A refusal was the other choice. It is never false, but the caller would ask for ever.

## Following a restore

| option | verdict |
|---|---|
| The member says "your cluster is among my ancestors" | Misses a second restore of one file at the same addresses, which has never heard of the first. |
| Compare founders and times of restore | Goes back to an ancestor whose clocks were ahead: `no_fewer` in [following.pml](../../spec/following.pml). |
| Those, and the number of ancestors | Chosen. Where it errs, the client stays, as it did before. |

A descent takes 17 bytes, which fit in the room that a request reserves for an acknowledgement and values. No member sends
either, so no request grew.

| found by test | before | after |
|---|---|---|
| Under TLS, a client asked its old servers for 5 s, since they answered, if only with "wrong cluster". That word now makes it ask the store. | 5.02 to 5.25 s | 3 ms |
| A successor with only the old servers was found at the next poll. The same word now begins the inquiry. | 3.96 s | 42 ms |

Inquiries on streams begin only after 12 s of silence. Sooner, every outage of the store would cost a handshake for each client.

**The libraries keep to the first cluster that they hear of,** so an agent goes by that ID for life, and echoes any other that is
its own. An agent that starts while a cell is down cannot know that cell's ID, which its libraries may be using. It asks the
others whether they are linked to it.

## Left open

- Two cells that each create the same ID both serve it, and a client takes whichever answers first.
- A cell that is down, or empty, holds up calls for tenants that do not exist, and so the creation of tenants through an agent.
- The simulator runs cores, and so neither the router nor succession. The search has a randomised test of its own.
- A restarted agent knows only its clusters' founders and present IDs, so a library that has an ID in between must be restarted.
