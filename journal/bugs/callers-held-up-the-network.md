# In a chaos run, the waiting callers held up the cluster's network

Date: 2027-01-10. A fault of the test, which was taken for a slow backlog in the product.

- **How it showed.** `TestChaos` waited 11.5 s on a host that withheld CPU. Servers led again 2 s after a blackout, but their leases
  kept running out. On three cores under the race detector, that episode's slowest recovery was 20 and 44 s.
- **Cause.** The proxies that carry every packet ran in the same Go process as the callers. After 6 s of outage a thousand calls retry on
  timers, and Go runs those before a socket's reader. A datagram that this process sent to itself took 1 to 8 ms before the blackout, and
  250 to 1,100 ms after it. So a round of renewals outlasted the lease of 500 ms, and a call by HTTP its timeout of 1 s. Every attempt
  failed, and so the calls that caused the delay never ended. Members lost their leader for the same reason.
- **Fix.** The callers have a process of their own (`internal/lab/chaos/callers.go`). Their load, the faults and the judge are unchanged.
  On the same three cores that datagram takes 28 ms at most, the backlog drains in 2 s, and the slowest recovery is 3.5 s.
- **A second waste.** The race detector marks every buffer that a batched read is offered: 512 KiB for each datagram in a proxy. That was
  23% of three cores while the cluster was idle. A proxy now offers twice as many as it last filled. By itself that did not end the collapse.
- **What stays.** The product was not changed. Members that are short of CPU behind such delays may elect nobody for half a minute, as in
  [slow links](slow-links-multiply-messages.md). On many machines the generators have no proxies, so their backlog has
  [other causes](../decisions/backlog.md).
