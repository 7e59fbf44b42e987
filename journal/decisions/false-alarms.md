# A client hurries only while its timeouts prove right

Date: 2027-01-08

- **Problem.** The client treated every timeout alike. So it was too slow after a failure, where most of a failover's wait
  was its own. It was too slow under heavy loss, where calls came within 0.1 s of the 10 s. And it was too quick in an
  overload, where each saved token ended its patience.
- **Choice.** The client counts false alarms: timeouts at a server that then answered. While they are rare, the first
  timeout brings a copy. While they are common, it waits out any queue, and replaces lost retries for free if there is none.
- **Deciding figure.** A simulated failover at 75% load takes 76 ms and not 146, and a lost zone 128 ms.
- **Supersedes** parts of [patience](patience.md): the stakes of each path, and the relay's own rule for starved tenants.

---

This is still not one rule. Copies, the search and impatience remain, and the core is no shorter. Every figure is
simulated unless it says otherwise, and most are of one to three seeds.

## What each change gains

| change | by itself |
|---|---|
| A copy at the first timeout | A failover at 75% load: 146 ms became 80. Of quiet clients: 27 became 16. |
| Only while false alarms are rare | Slow calls in `doubled-port-8`: 28% became 12%. It was 15% before, and is 9% with no early copy. |
| In an overload, two misses allow a copy, and not three | A failover at 120%: about 1.7 s became 1.5. |
| A last token goes to the standby | Quiet clients' failover after a restart: 314 ms became 132. |
| A parked copy is not repeated for 200 ms | Quiet clients' p99 wait, once a lost zone has successors: 427 ms became 124. The store then took 0.9 s. |
| Silent servers leave four tokens | The same: 28 ms. |
| A tenant's first parked copy gets its token back | Busy clients' longest such wait: 46 ms became 29. The store then took 0.13 s. |
| Patience despite tokens, after a false alarm | `surge-40%` is normal after 5.5 s. |
| The same behind a queue of 0.1 s | Normal after 4 s. Only both together end `surge-with-queued-grants`, after 11.5 s. |
| The only server that answers is the relay, and is asked twice a second | A far island's longest wait: 4.8 s in the median, and over 10 s under 1 seed of 15. It was over under 5 of 12 without this, and 1 of 12 with the other changes off. |
| Lost retries are replaced, on any path's evidence | The worst of 500 runs at 75% loss: 9.9 s became 6.7. |

## Why the surge lasted

Retries only began it. They filled a few servers' queues, standbys claimed those servers' groups, and the store dismissed
the servers for holding up the claims. The rest then had too much. Ten of twelve servers failed three times or more.

**Still open.** The table's figures for the surge are of drafts. With the final code, and other changes to the store, the
surge at 40% is again not normal at 15 s, in the median of three seeds. Slow calls are 40%, and were 66%. In the one run that
was traced, retries fall for 4 s, and then copies grow again. It is normal after 10 s if two late changes are withheld:
the favour for a lone relay while there is a long queue, and the end of patience at a redirect with no news. That was not
tried against the tests. The surge with real processes was not run with the final code.

At 60% no draft recovered. Copies and the search cost the servers about seven messages each, and fill the
queues during the outage itself, when clients have had no acknowledgement to judge by.

## What failed

- **One reply in an outage,** a refusal at once, in place of *parked* and then a refusal. Slow calls in `surge-40%` went
  from 18% to 27%. Shorter queues probably made the clients less patient.
- **Slower claims by a standby whose own requests meet queues,** and **gating the search at servers without a lease.**
  Neither stood out from the noise, or ended the surge at 60%. All three are in `experiments/surge/servers.patch`.
- **A slower trickle, later copies, and patience that grows with an outage.** Packets for each call in the outage fell
  from 1.4 to 0.9, and recovery was no quicker.
- **Replacing every lost datagram,** the first too. Slow calls in `doubled-port-8` rose to about 45%.
- **No stream for starved tenants.** At 90% loss calls waited 25 s.
