# The store is slow to follow clocks that jump

Date: 2027-01-09.

[A wrong time source](../bugs/clocks-that-jumped.md) moves timestamps for good, while a lag ends with its cause. So doubt
should favour the old time. But clocks also jump at a thaw, and when they are put right. Only the last option was built.

| option | verdict |
|---|---|
| Refuse a large step until an operator accepts it. | Every thaw, and every laptop's sleep, would need an operator. |
| Compare the median with this member's monotonic clock. | A member that was frozen takes all the right clocks for jumped. After a long cut, the comparison has drifted. |
| Serve by the old time for a while after every jump. | Machines that thaw give old values for that long. |
| Compare each wall clock with its own machine's monotonic clock, and let the servers vote. | Chosen. Heartbeats already carry both clocks, so it works before an upgrade is finalized. |

[The guarantees](../../docs/guarantees.md#when-a-wall-clock-is-wrong) list the rules. A jump that everyone shares cannot be
told from a thaw, so each second of protection costs a second of old values or of no service. We pay 1.5 s of service.
Above 30 days a thaw is not plausible, and the harm is greatest, so there the old time serves for 10 minutes.

A first draft took the return of clocks that had been set back by a year for a huge jump, and would have served year-old
values for 10 minutes. So members remember the highest time that the store has reached.

## Where the old time comes from

At first it was the median, less one member's jump. That [failed in three ways](../bugs/jumps-in-turn.md). Now it is the
store's own last time, carried forward. The table's objections to that are met as follows. The clocks that still show
the old time correct it at every tick, so it does not drift. A frozen member believes a clock that has run on steadily
by its own machine's monotonic clock. A median that moves with no jump, as when a slow clock is outvoted, is followed.

A member that starts is told the old time by the others. It could have asked the servers, but slow servers would then
hold time back after every restart, with no jump at all.
