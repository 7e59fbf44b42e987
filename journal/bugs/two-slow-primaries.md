# Two slow primaries passed for an overload of the whole fleet

Date: 2027-01-09. Found by an independent test of the clients (CA3, CA5).

- **How it showed.** Two servers of six were 200 ms from the clients. A third of the tenants of a caller with a deadline
  of 250 ms got nothing in 90 s. And if two such servers were cut off from the store, a client whose UDP reached only
  them never found their successors.
- **Cause.** Late replies from any two servers meant an overload, in which a client tells no standby of its impatience
  and dials no server. If those two also lacked leases, that meant an outage, so it asked no standby at all. Nothing
  could then prove it wrong.
- **Fix.** Both conclusions now need the tenant's standbys. The client stays impatient unless they were slow too, and
  goes on searching until they have said that they lack leases too. It dials while all that it hears lack leases.
- **Cost.** In an outage a quiet client asks its standbys until they answer. A simulated crowd sent 3.57 datagrams for
  each call, against 3.48. That was measured before the fix had its last form.
- **Tests.** `TestImpatientCallersAreServedThoughTwoPrimariesAreSlow` and
  `TestClientLeavesTwoSlowPrimariesThatAreCutOffThoughOnlyStreamsReachTheRest`. Under twelve seeds the first is served
  in 3.5 s at most, where it never was, and the second in 7.7 s, where it took 11 to 38.
- **Not kept.** A client that searched for as long as any standby was unheard, even an unasked one, brought
  [the surge at 60%](overload-at-half-load.md) back under ten seeds of ten.
- **Still open.** The run that first showed the partition now waits 6.3 and 8.2 s, where it waited 11 to over 30. But the
  new episode `slow-servers-cut` has busy clients, and a few of their calls waited 13.1 s, against 20.4 s without the fix.
  The cause is not traced, and
  `TestBusyClientLeavesSlowServersThatAreCutOffThoughOnlyStreamsReachTheRest` passes. A client that saw no overload
  while its relay served only on a stream waited 9.4 and 10.5 s, which is too little evidence to keep that rule.
- **A test of what is open.** `TestEveryClientLeavesErraticServersThatAreCutOffThoughOnlyStreamsReachTheRest` is expected
  to fail. It has 400 quiet clients, and replies that take 0 to 1.2 s, which is twice the episode's range. Under six
  seeds, 19 to 35 clients are late. With the episode's range and 100 clients, the longest wait was 9.96 s.
- **Still late with two tenants (2027-01-10).** `TestClientLeavesTwoSlowPrimariesThatAreCutOffThoughOnlyStreamsReachTheRest`
  waits 10 to 12 s under 5 seeds of 200 at 159d6021, and 3 of 200 since. A new random draw in servers made seed 1 one of those. It is CA5,
  so the test is now marked with it, and fails for a wait of 12 s. To take the draw out of small fleets would only have hidden it again.
- **Narrowed (2027-01-10).** Traces showed the cause. The slow servers made the client patient, so its search took a step in 2.5 s, and a
  member gets every fourth step. While members are silent, a search now slows down only once it has dialled one. If that answers on the stream
  alone, no overload holds the search back. Of the 400 clients, 17 to 28 were late under each seed. Now one is, under 4 seeds of 60, and the client
  with two tenants under 1 of 200. Both marks stay, and the crowd's test fails if over three are late. It costs a patient client about half a dial
  more to a member in each outage. [The clients' budget](../decisions/clients-budget.md#slow-servers-that-are-cut-off) has the rules that lost.
