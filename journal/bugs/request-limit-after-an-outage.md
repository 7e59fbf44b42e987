# A tenant within its limit on requests was late after an outage

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A tenant made 10 HTTP calls a second, under `--requests 20`. After an outage of the store of 25 s,
  about 100 calls waited for over 10 s more, and the longest for 23 s.
- **Cause.** Unused requests earned no credit, on the ground that the calls of an outage are combined. Only one Go
  client's are. The others were refused as over the limit, and drained at what the limit left beside the new calls.
- **Fix.** For 10 s after a server has started, or has had no lease for over a second, its tenants have a credit of
  10 minutes' requests, [as they have of values](limit-after-a-restart.md) (`core/server/throttle.go`).
- **Cost.** A greedy tenant may use that credit too, so its limit hardly holds in those 10 s.
- **What did not help.** A credit as long as the outage. With real processes, 5 runs of 18 were still late. The likely
  reason is that forwarders repeat their requests, and each copy is charged for all the calls that it stands for.
- **Test.** `TestRequestsThatAnOutageHeldUpAreServedWhenItEnds`.
- **A partition of the callers** (L46, RC8; mended on 2027-01-09). Calls that piled up while the primary kept its lease
  were a burst like any other. A tenant that has made no request for over a second may now use the requests that it left
  unused, in the next 10 s. They are released over 5 s, so the burst at one instant is what it was. The cost is that an
  idle tenant can run above its limit for those seconds, though not on average. If some callers are cut off while others
  go on, there is no silence and no credit. Tests: `TestRequestsThatAPartitionOfTheCallersHeldUpAreServedWhenItEnds`.
- **Attacked** (XK6). One call that got through early replaced the long credit with a short one. What is left of a credit
  is now carried over. To mend a partial partition too, every tenant below its limit would need a lasting credit.
- **Superseded.** That credit [let an idle tenant run far ahead of its limit](idle-tenant-passed-its-limit.md).
