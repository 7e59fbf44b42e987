# A lost era with a higher number stopped every failover

Date: 2027-01-05

- **How it showed.** Three members restarted under fast clocks, and then again from an old disk under right ones. When
  the third returned, all were ready, and a dead primary was never replaced.
- **Cause.** The membership of the lost era superseded the real one, so no leader believed that it had the latest.
- **Fix.** A working store ignores the same members under a later era, and the member that brought them drops them when
  it joins.
- **Cost.** None. A server that ran in the lost era needed [a fix of its own](bug-server-in-a-lost-era.md).
- **Test.** `TestLostEraWithAHigherNumberStopsNoFailover`.
