# A limited tenant paid again and again for values that its client withheld

Date: 2027-01-09. Found by an independent test of the client.

- **How it showed.** Under TLS, a client that used half of its tenant's limit was cut off from the members for 35 s,
  but not from the servers. Afterwards its calls waited up to 17.6 s more.
- **Cause.** A call that had no revocation check after 2 s dropped its values, and asked again. So the whole backlog
  was charged every 2 s.
- **Fix.** While servers answer and too few members do, the call keeps its values, and waits. The client
  already asks servers for the members meanwhile, in requests that take no values.
- **Cost.** Such a call's values are from near its start, and not its end. A client that has fallen back on streams and
  reaches just one member still asks again, since a reply in a datagram is judged otherwise, and might pass.
- **Attacked.** After a cut of 30 s, calls with deadlines of a minute returned values that were up to 25.4 s old. None was
  over 5 ms behind the start of its call, from which the outside check measures lag, and order held.
- **Not reproduced.** The same independent test once saw a limited client go unserved for 38 s, after all servers had
  been paused for 25 s. It did not recur in ten more runs, nor for 40 tenants after pauses of 12 and 25 s. A backlog that
  [is paid for twice](slow-call-paid-twice.md) would explain it.
- **Test.** `TestCallThatAwaitsACheckIsChargedOnce`.
