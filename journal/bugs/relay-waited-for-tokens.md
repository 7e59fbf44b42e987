# A client with many tenants was late if few of many servers got its datagrams

Date: 2027-01-06. Found by the simulator's run at full size, seed 3.

- **How it showed.** UDP was blocked to most of 60 servers. After a restart of the store, a client with 200 waiting
  tenants served about 15 a second, and missed the 10 s.
- **Cause.** Some servers answered datagrams, so the client did not send everything to its *relay*, the server that
  forwards for it. Retries need tokens, and the relay stood in line for one behind some 50 silent servers. Before its turn
  came, the search had usually found another relay, and the tenants had to queue again.
- **Fix.** A relay that is serving is not replaced by the search, and is first in line. Neither holds in an
  overload, where a first version kept short queues full (`TestOverloadOfManyQuietClientsEndsWithItsCause`). With that version switched on as the
  faults of that run healed, its longest wait was 6.3 s.
- **Cost.** The tokens are as many as before. Probes of silent servers wait while the relay has a backlog.
- **Test.** `TestClientWithManyTenantsIsServedThoughFewOfSixtyServersGetItsDatagrams`.
