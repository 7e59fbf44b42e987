# Serving TiKV's client

Date: 2027-01-04

- **Problem.** TiKV's client speaks the protocol of PD, TiKV's own oracle, which has no redirect. Each move or failover
  would hand errors to its callers.
- **Choice.** A server whose tenant has left passes the requests on. Once a primary falls silent, the store names a
  standby in its place.
- **Deciding figure.** With the primary paused, all clients were served again in 3.3 s, against 6.0 s when the store
  went on naming the primary.
- **Superseded in part.** [Forwarding by any server](any-server.md) replaced the adapter's own relaying, and added to
  the choice of whom to name. The client can also use [an agent](agent.md).

---

PD's protocol has no redirect. A server refuses by ending the stream, which fails the client's whole
batch; the version that we test does not retry it for its caller. The client then asks where the primary is, at
most twice a second. Left alone it asks once a minute. All this is from reading its source.

**Where the stream is served** (reasoned).

1. Only at the primary, as PD does. Every move, split, merge and handover would hand errors to callers.
2. At the store, through an embedded Go client. No failover would be seen, but all traffic would cross three machines
   that are meant to carry none.
3. At the primary, and a server whose tenant has left goes on relaying until the client's own refresh.

We chose 3. It needed nothing new: a standby already relays for a client that cannot reach the primary, so the adapter
repeats a redirected request as such a client would. The cost is one more hop for up to a minute. With 12 real clients,
a move, a split, a merge and a drain cost no call an error, and `test/pdclient` holds it to that.

**Whom to name as the primary** (measured: 3 s lease, loopback, one run each; until all 12 clients were served again).

| | the catalog's primary | a standby, once the primary has missed 3 renewals |
|---|---|---|
| the primary is killed | 4.0 s | 3.3 s |
| the primary is paused | 6.0 s | 3.3 s |
| the primary and a store member are killed | 4.0 s | 3.3 s |

We had expected the first to do. But the client's batch times out after 3 s, just before the lease and its margin end,
so it was sent back to the paused primary for 3 s more. A standby holds the request, and answers as the delta arrives.
Calls that were on a broken stream still fail: 11 to 24 in those runs.

**Smaller choices** (reasoned).

- Each ready store member names itself as PD's leader, since any can route. One that is cut off refuses, and the client
  moves on. Naming the true leader would add this client's polling to its load, and churn at each election.
- A range that crosses a millisecond is thrown away and asked for again. Aligning it in the allocator would put PD's
  format into the core, to save a round trip once in 262,144 values at worst.
- We wrote a subset of the protocol rather than import kvproto, which brings gogo/protobuf and all of TiKV's services.

**Calls that we do not offer.** We had assumed that leaving a call out gives its caller an error. A review found that the client
answers `GetMinTS` itself when the error says "Unimplemented", with its own tenant's next value, which was an hour above another
tenant's. We now refuse the call in other words. A true minimum was the other option (reasoned): it would need every group's
position, a tenant created a moment later could start below it, and tenants may be years apart, so no caller could use it.

The client's source has one other fallback on that word: without `GetClusterInfo` it uses PD's single timeline, which fails here.
A test now makes every call of the client, and demands an error from all but the seven that have a true answer.
One more answer was false, and was our own:
`LoadKeyspace` described any number as a keyspace. It now looks the tenant up.

**A keyspace that is no tenant.** We answered the client's lookup with an error that gave the reason. Its source shows that nobody sees that
error: the constructor retries for 100 s, and then returns a client whose every call says "tso client is nil". No wording stops the retries.
So the client is now sent to a store member, which gives the reason on the stream. At first each member named itself, and in half of the runs the
first call ended with "context canceled": a new client turns from its first address to the lowest, was given another server, and dropped its stream.
Every member now names the lowest. The constructor by name retries `LoadKeyspace` in the same
way, but a direct caller needs the error. A connection that has not yet called `GetClusterInfo` belongs to a constructor, and gets a tombstone.
Before, the constructor by name used up the test's 10 s, and a client without a keyspace was served as tenant 4294967295.
