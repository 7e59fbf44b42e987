# Changes before the first release

These are the changes since commit e69f4ed. They came with fixes, each of which has an entry in
[the journal](README.md#bugs). Messages and files have changed too, so do not mix an earlier build with this
one. [The architecture](../docs/architecture.md) defines the terms.

## What you must know first

- **Every request is confirmed.** A primary no longer answers from its lease alone, so `WithConfirmedRequests` and
  `tso agent --confirmed` are gone. That [costs time and CPU](earlier-figures.md#what-safety-cost). A round trip to the
  store may now be longer than the lease. A member that has joined is ready 0.4 s later.
- **The store has 4 or 6 members.** Three or five form a store only with `--strict` or `--trust-clocks`, and
  `tso status` says what they cost. An odd store waits for more than a bare majority before it restarts, unless it has
  `--trust-clocks`.
- **What was confirmed stays.** A command that is on too few disks fails, and says so. `--force` allows a long advance,
  and skips no member. `tso member remove` assumes no disk destroyed unless `--destroyed` names it. `Admin/Change`
  requires `based_on`. A drain lasts until `undrain` or `remove`. An interrupted `tso tenant create --above` finishes.
- **Requests and commands name their cluster,** so that a stale address does not lead them to another. The ID may be
  given with `WithCluster`, `--cluster` or `TSO_CLUSTER`. `ErrWrongCluster` no longer ends a call early.
- **Revocations reach clients.** The Go client and the agent take no value from a revoked process, and so under TLS
  return none unless a store member has answered them in the last 7 s. Every holder reads `revoked.crt` as it starts. A
  starting process believes only a majority of the members. A revocation ends every tenant's debt against its limit,
  even that of requests that were under way.
- **The agent** refuses a socket in a directory that others can write to, or behind another user's symbolic link. It has
  a systemd unit, and the guides give it a port below 1024. The sidecar's volume is read-only for the database.
- **After a blackout, an empty disk does not complete a majority.** Half of the disks wait for one more, or for
  `tso member overrule`.

## Wrong answers and lost data

- **A server that is restored from a snapshot of its memory repeats no value,** even beside its original.
- **A store of four or six is safe from one member that is restored from a snapshot of its memory,** even its leader.
  Each log entry takes one more round trip between the members.
- **On x86-64, a restored machine draws new IDs** even if its kernel is not told of the restore.
- **Under `--trust-clocks`, two restarts with one old disk never take the same era,** and a server that ran in a lost
  era returns to service by itself.
- **A restart under `--trust-clocks`** counts every server that it hears before it lets their clocks decide the time.
- **A Go client or agent that has been served after a change of members** no longer goes over to a second store from
  before it. Requests and replies have a new field, *milestone*, which names the last such change. The members sign it,
  so no revocation makes a client forget a true one, and a client drops 1,500 false ones in about eleven round trips.
- **No number of changes hides a second store** from members and servers. A store's members can change 1,500 times.
- **Servers leave a second store sooner** once they can hear the real one.
- **An advance that a dead member holds up is withdrawn,** so it no longer takes effect when that member returns, and a
  later restart does not suspend its tenant.
- **A request waits up to 3 s for a new ceiling,** if its timestamp would otherwise lag by over half a second.
- **Two clocks that are fast in turn** no longer drag timestamps ahead.
- **One member's wrong clocks** no longer move the horizon, or hold back an even store that has a bare majority. A
  restore says when a backup's lead amounts to an advance, and prints a higher value for a second restore.
- **`tso tenant create --above`** is refused for too many groups before it changes anything.
- **`tso init` and `tso restore` supersede every earlier command,** and a store without groups refuses a delete.
- **Every `show` and `list`, `tso events` and `tso top`** say if the store's leader has not confirmed what they print.
- **`tso events`** keeps a refusal, and dates a repeated command by the attempt that was accepted.
- **`tso upgrade finalize`, `member remove` and `tenant limit`** say what they did, even if given during an outage.
- **One member whose clock races** sets no timestamp ahead. In a store of three, a server holds its answers for about
  250 ms at most while two members disagree on the time. If the third is far or dead, a server can still be misled.

## Backups and restores

- **Backups and new clusters.** `tso backup` replaces no later backup, and none of another cluster. `tso init` starts
  6 s ahead. `tso restore` waits 15 s, and `--old-clocks-ahead` admits a backup from the future.
- **A restore with `--advanced-to`** prints the value that a later restore of another backup must be given, or says
  that it may be too high. With `--old-clocks-ahead`, it is refused if an offset would reach its cap.
- **`tso restore`** finds an old cluster that is far away, and a member logs the advances that it missed.
- **Advances and restores are logged at every `--log-level`,** with the level `NOTICE`.
- **A backup holds drains,** and where pinned groups are. A drained server inherits no group that a healthy one can
  take.
- **Backups are ordered by their place in the log,** and not by their dates. One can be taken while half of the disks
  are full, though the other members have restarted.
- **A backup says which groups were split off,** so the balancer does not merge them after a restore.

## Security

- **No client's or server's key can exhaust a process's memory or stall the log.** Calls are charged to
  `--client-memory` from their first frame. A server has 4 links to a member, and 2,000 proposals a second.
- **A server's key cannot answer as the store, or give up another's lease.** A revoked member's key yields no later
  secret. A member or server that has been cut off from the store for 8 s forwards for nobody.
- **A server that cannot get the list of revoked keys issues nothing** 8 s after a revocation. Grants are 8 bytes
  longer.
- **A client that meets a revoked member** is no longer told that its own certificate is revoked.
- **A revoked member cannot stop a client or lie to a command** that hears the others. Under TLS, "unknown tenant" and
  the success of a change need two members in reach. Timestamps need one, even if the others are paused. A milestone
  that such a member signs can still stop a client, even a new one: a known issue.
- **A fast clock drops no revocation,** since expired entries stay while the list has room. A restore may bring up to
  8,192 revoked keys. The certificates of `tso cert` are valid from 1970, so a slow clock does not refuse them.
- **Members' certificates can be renewed for the same keys,** and clients learn of a renewal before the old one expires.
- **`tso cert revoke FILE`** no longer advises appending a file that may also hold an intermediate authority.
- **`tso cert` commands may run side by side** in one directory.

## The store

- **A new store forms** though the only member that knows its name has a hung disk.
- **A member with an empty disk** no longer keeps the store from restarting twice in a row.
- **`tso member overrule`** reaches every member though `--store` is an old list, and names those that it could not
  tell.
- **A member that is far behind** fetches a snapshot from a follower, if the leader's do not arrive.
- **The store works with round trips of over half a second** between its members. A far member stands in for a near one
  that has an empty or hung disk, or reaches no server.
- **A far member joins after a restart** that the near members have ended without it.
- **The store elects a leader** though it needs the vote of one member whose disk is far slower than the others'.
- **A restart begins** though a member that it needs keeps stalling.
- **A restart on slow disks** wastes fewer elections, and a far member joins after it whatever lies in between.
- **A member that starts while disks are full** begins no restart that cannot be saved, so the others serve on. Nor does
  one that lacks room for the entries that it has missed. It grants leases meanwhile, so others may restart too.
- **A member of a store of four or six whose disk is full** catches up in memory, and so grants leases to servers that
  register later. A save that has been stuck for 4 s counts as a full disk. Until it has caught up, it still helps to
  replace such a server if that dies.
- **`tso status` names a member whose save has been stuck for 4 s,** and its JSON marks that member `cannot_save`.
- **TiKV's clients are served while full disks leave the store with no leader.**
- **A revocation or a change of members that cannot be saved** no longer stops Go clients and agents under TLS, and nor
  does a very large command. Such a revocation takes effect meanwhile. A stuck removal stops nobody though another
  member is dead. In return, no key is revoked after a removal until most of the earlier members have heard of it.
- **A leader that commits nothing is replaced.** A log that cannot be read is set aside, like a damaged one. The records
  of dead servers neither stall a failover nor keep new servers out.

## Failovers and the balancer

- **Failovers under load.** The store replaces only three primaries quickly in 10 s, so a lost zone now costs about 1 s.
  No successor gets all their groups. The balancer gives less to a server with a standing queue, and waits for a
  failover.
- **Judging servers.** The balancer relieves servers with queues, however many they are. A lossy server is replaced
  sooner, and gets groups again only after 2 s without trouble. Claims against a busy, lossy primary wait 1 s. Members'
  brief stalls no longer add up to delay a failover.
- **Primaries that fail in turn** no longer keep a group from a healthy standby, which makes an urgent claim. After a
  restart, a group waits 2 s at most for its own primary to return.
- **A primary on a lossy link** is replaced sooner if a standby has claimed its group, or if a fixed lease is too short
  for the network. A Go client dials a silent server although another keeps failing and returning.
- **A primary that cannot raise its ceilings** is replaced in time, though its lease is short and its grants uneven.
- **A primary that cannot hear the store is replaced,** though all servers are far from it, or a member keeps
  restarting.
- **Late grants** from before a member's restart no longer keep a primary out of service.
- **A lease over 1 s** fails over sooner where the members are far apart, and rides out a shorter stall there.
- **A server with a poor link to the store** is no longer revoked while it leads nothing, or for 10 s after it has
  claimed a group. So it can serve clients that reach no other server.
- **Servers that are over a second from the store** connect to it, and forward for one another.
- **Servers that are all far from the store** are no longer revoked in turn, and a far successor is given time to serve.
  The balancer gives nothing to a server that is over 2 s away.
- **Servers that claim one group take turns,** and the balancer leaves a claimed group alone for 5 s. A server that is
  far from the store claims as soon as a near one.
- **A standby claims a group whose primary is too slow for a client's deadlines.** Requests have a new flag,
  *impatient*.
- **A standby claims a group only for a client that hears it.** Requests have a new flag, *unheard*.
- **A store member asks a very busy tenant's primary itself.** Its requests made hidden forwarders claim the group.
- **A group that is ahead of real time** keeps more room below its ceiling, and a request that lacks room waits for it.
- **The balancer** no longer hands a heavy group to and fro, or stops when the clocks are set back.
- **A far primary whose grants all come too late** is replaced, though the other servers are far too.

## Clients

- **A busy Go client or agent is served in time** though most of its datagrams are lost or policed, or its path grows
  longer. A tenant that starves on a lossy path is asked for on a stream.
- **A Go client or agent** is served for a tenant that its renewed certificate adds, under `WithTLS` too. It serves
  thousands of tenants in time through a far server or a very lossy link, and follows new members when idle without UDP.
- **A client that reaches few of many servers** keeps the one that forwards for it, except in an overload, or if
  that one serves only some of its tenants.
- **A Go client or agent goes round a second process at a primary's address,** through a standby.
- **A client that reaches few of many servers** keeps the one that forwards for it, except in an overload.
- **A Go client or agent replaces a ticket that has stopped working** within 4 s, if a member has ever answered under
  it.
- **An idle Go client follows changes of members,** by one datagram every 2 to 3 s.
- **A path that drops large datagrams** no longer stalls a busy Go client or agent, which falls back on small ones.
- **An overload ends with its cause.** A client's wasted retries are bounded by an eighth of its served requests, plus a
  trickle, and it seldom copies or dials for a server that is merely slow. Failovers are a little slower, and a call can
  take up to 16 ms more behind a queue. A server uses 32 MB more memory.
- **A crowd of clients under TLS** repeats fewer handshakes as it starts, and seldom dials a store that is down. A
  client that needs a route from a restarted store can wait up to 5 s for its ticket.
- **A limited tenant** pays for no call that is cancelled or abandoned while it is throttled, and seldom for values that
  come too late for their caller. For 10 s after an outage it has credit for requests too. It is served where UDP is
  blocked only on the way back. Known issues: a large call can be late there, and the tenant still pays for HTTP
  requests that were abandoned while a process was paused.
- **HTTP, gRPC and TiKV's callers get round hidden servers.** A store member fetches their timestamps itself, within a
  budget, and later sends them back to a server. A gRPC connection is reset when a long partition ends.
- **An HTTP caller that half-closes its connection** is served. The Python example takes over 32 addresses, and the
  HAProxy example can follow its servers' names to new addresses.
- **TiKV's client** may start during an outage, and is no longer told that an unknown keyspace has been deleted. It
  leaves a member whose full disk has left its routes behind.
- **A caller that names its cluster** gets 503 or `UNAVAILABLE` from another that would forbid it, and 503 for a `Host`
  that the process does not know.

## The network and deployment

- **Where only UDP passes,** links between processes and Go clients' requests for tickets go through tunnels of
  datagrams. So a primary fails over, a revocation arrives, and a client starts under TLS. A closed tunnel cannot be
  replayed, and strangers cannot evict one of a known process, or keep out a new IP's only tunnel with idle
  connections. They can still keep out an IP that opens two at once: a known issue.
- **Where UDP is blocked,** a Go client that hears no server dials all its tenants' servers in 3 s, and not two a second.
  Known issue: it is still slow under TLS, if UDP ends only with the fault, or while a server that cannot serve it answers.
- **The network.** The Go client outlasts an outage of DNS, and a failover during one. Links between processes compress
  large messages. A member forwards from the IP that it listens on. A silent name server delays a lookup by 0.5 s.
- **Heavy loss.** On Linux 6.15 or later, links between processes repeat a lost packet after 20 ms, and not 200 ms.
- **`--listen` may be a host name** without `--advertise`. The HAProxy example passes streams. A crowded agent refuses a
  tenant that is over its limit at once.
- **A server stays ready** though one member's address has passed to another cluster.
- **Deployment.** `/readyz` fails on a member whose disk is full or hung. Under Kubernetes, members are updated by
  eviction, and not by a rollout.
