# A primary whose grants all came too late was never replaced, if all servers were far

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** All servers had round trips of 160 ms or more to the store. Then a queue delayed the store's
  packets to one primary by about 3 s. Its tenants waited until the link was healed, 30 s later.
- **Cause.** When all servers are far, the store replaced one that could not serve only if it heard no majority. This
  one heard every member, but each grant came after the longest lease had ended.
- **Fix.** That rule now also covers a server whose own round trip is over 200 ms (`aloneDeaf` in
  `core/store/health.go`). It must still have been unable to serve for 2 s and its distance while another could, and be
  no busier than the healthy ones.
- **Cost.** Such a server costs a failover even if it would soon have recovered. In the simulator, tenants wait 7.3 to
  8.4 s.
- **Test.** `TestFarPrimaryWhoseGrantsComeTooLateIsReplaced`.
