# Tests starved their stores on a slow host

Date: 2027-01-09. Found by a run of CI on a host that took 6 to 13% of the CPU.

- **How it showed.** Four tests of real processes failed, each with its two cores over 80% busy. In one, leaders kept
  changing and a call waited 46 s.
- **Cause.** Under the race detector their clusters need both cores. Two of the tests were run again on two cores, with
  every core of the host busy. They failed at 2732d27b too, so the later fixes are not the cause.
- **Fix.** The 45 tests of over 10 s that passed the 80% in that run get four cores, as others already did. Their limits
  and loads are unchanged. This does not mend the product: a store that is short of CPU is still late.
- **Cost.** CI takes longer.
- **Test.** The four passed on four cores, among them `TestZoneFailsOverThoughADiskHasHung`.
