# A limited tenant paid for every repeat whose reply was lost

Date: 2027-01-09. Found by an independent check of a record against every promise (RC1).

- **How it showed.** All packets to a Go client were lost for 40 s. Its tenant took half of its `--values` limit. After
  the cut, calls waited for up to 25 s.
- **Cause.** Each repeat asks for the whole backlog, and the primary served and charged each. That used up the credit
  which was meant for the backlog.
- **Fix.** A repeat is marked *unheard* once its server has been silent for 5 s. A server refuses such a request of a
  limited tenant, free of charge. A client that hears the refusal asks again at once.
- **Other options.** A refund would rest on the client's word, so a thief could undo any limit. A probe for one value
  changes the retries of all tenants, and 300 quiet clients would still use up the credit with probes alone.
- **Cost.** One more round trip for a limited tenant, at a standby or forwarder that it has not used lately, and after a
  silence. The protocol has a new reason, 15.
- **Tests.** `TestTenantAtHalfOfItsLimitIsServedSoonAfterAOneWayCut`,
  `TestLimitedTenantPaysNothingForRequestsWhoseRepliesMayBeLost`.
- **What remains.** The repeats of the first 5 s are charged. So a large call of a tenant that has no credit can still be
  late (L49).
