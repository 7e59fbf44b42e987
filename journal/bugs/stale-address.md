# One stale address chose the cluster

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A member was replaced, and another cluster later put a member at its address. With no fault at all,
  a third of new Go clients, and some restarted servers, got timestamps an hour back. Most deletes also deleted the
  other cluster's tenant, and some backups were the other cluster's.
- **Cause.** A client or a server joined the first cluster that answered. A command went to every address, and named no
  cluster.
- **Fix.** The catalog remembers former members' addresses, and a caller takes the cluster that has had all the
  addresses on its list ([the rules](../../docs/api.md#naming-the-cluster)). Until it knows the ID, a client names the
  cluster by a hash of its list, and a command by the list itself. A server asks before it renews. An ID may be
  configured.
- **A fault in the first fix.** A client kept a member's first answer, though one with an empty disk had yet to learn of
  former members. The simulator found such a client unserved for good. It now asks again:
  `TestClientAsksAgainAMemberThatHadYetToLearnOfFormerMembers`.
- **Not chosen.** A vote among the addresses that answer. It must accept a lone answer, or an old list would stop
  working, and so a stranger would win whenever the real members were down.
- **Cost.** One more round trip when a server starts, and up to three when a client's list is not exactly the present
  members. A list with a silent address that was never a member's costs 1 s, and a list of aliases up to 2 s. A list of
  which half or more were never members' is refused without an ID. The catalog's snapshot has a new field.
- **Tests.** `TestAddressThatAnotherClusterHasTakenLeadsNobodyToThatCluster`,
  `TestNewClientJoinsNoOtherClusterAtOneOfItsAddresses`, and those in `test/identity/stale_addresses_test.go`.
- **Attacked.** An independent check started every kind of caller from one address, one alias, a TCP balancer, and lists
  of aliases with a bare majority up; the slowest that was served took 2.3 s. It found three holes, all mended: [a
  refusal taken for a yes](refusal-chose-a-cluster.md), [an old list after a
  restore](old-list-after-a-restore.md) and [the agent's answer](agent-waits-for-tenant-1.md). The fix also kept
  [a server behind a TCP proxy](server-behind-a-proxy.md) from joining, which is mended too.

## What remains without an ID

In each case below, the caller's settings and all that it hears are the same as in a second run, in which the settings
are meant for the cluster that answers, and the caller must be served. So no rule can be right in both runs.

| the other cluster | the second run |
|---|---|
| has had every address | Nothing is wrong, or the cluster has been restored at the same addresses. |
| has had most, and the caller's own is silent | The other addresses are mistyped. |
| advertises half, or one of three, by other names, and the caller's own is silent | The list has aliases, and the other members are down. |
| answers a plain request, or a balancer, that names no cluster | Nothing is wrong. |

TiKV's client is in the last row as it starts, since it sends nothing of its list.
`TestCallersWithNoIDStayOutOfAClusterThatLooksLikeTheirOwn` shows the last three rows, and is expected to fail.

## A second attempt (I4, 2027-01-09)

- **Mended.** One stray alias decided for a list of any length, so a partition and one reused address sent a tenant back
  by an hour. A store serves with two members down at most. So a cluster must now answer at all but two of the aliases,
  or at half. Test: `TestOneStrayAliasChoosesNoClusterWhileTheOtherThreeAreSilent`.
- **Cost.** A list of four or more aliases, most of which are dead, needs the ID. The error says so.
- **Why no more.** In the first, third and fourth rows, the second run has true settings and a majority in reach, so it is
  owed service within 10 s. Only the second row is a choice. To refuse there would stop every restarted server of a
  fleet whose list has one mistake, in order to guard against a stranger that has had most of a store's addresses and
  not all. A caller cannot remember its cluster instead, since it keeps no file, and follows a restore by starting anew.
  A server does keep one, and [now goes by it](old-volumes-served-again.md#restarted-callers-with-no-id-i4).
