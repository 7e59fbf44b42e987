# When a client gives up a mark

Date: 2027-01-10. Its last section supersedes the first choice.

A client withholds any value at or below one that it has returned. A thief with a server's key could use that to stop a
tenant for good, with one huge value. So any revocation lifted every mark, and with it the guard. Now a mark is given up
only if it is over a day ahead of the tenant, a key has been revoked since, and the cluster has not been restored since.

The two cases look alike afterwards: a low value, a high one, and a low one again.

| option | outcome |
|---|---|
| Lift only marks that the revoked key can have given | All servers share the keys of datagrams, so any revoked process can have given any of them. Even a server that never ran could have fetched the secrets. |
| Go by the address that was asked | A list of revoked keys has no addresses, and a thief on the path can answer for any. |
| Repeat each jump on a stream, whose key is known | A handshake for each client's first call for an advanced tenant, and an honest forwarder would hide the thief. Not built. |
| Have the store confirm each jump by its bounds | Limited certificates may not ask, the bounds cover all tenants, and an advance would bring a crowd to the store. Not built. |
| Never lift | One value near the end of time would stop a client until its restart, whatever was revoked. |
| Lift unless a restore has come between | Old disks send a tenant back within one cluster, and a client cannot see that. |
| **That, and only beyond a day** | Chosen. |

A day is the longest advance that needs no `--force`. Below it, the runbook's remedy is cheap and also right: the
database may have committed at the thief's value, so the tenant must be advanced past it anyway.

A test then failed in which a revoked member had made up a successor, whose values were only a little ahead. The client
knows that source for certain, since it has returned from it. So those marks are given up at any distance.

## Never lift, after all

The limit of a day was a guess, and a lost advance of two days got past it. The option "never lift" is now chosen. The caller may have committed
at the high value, whoever sent it, so a lower one is a wrong answer in both cases. The runbook already ends with a restart of the agent.

One more option was weighed, and not built: lift a mark once a member says that the store has not restarted since. A thief's harm would then
still end with its revocation. But it takes a new field and a question for each step back, and a store whose memory is rolled back says the same.
