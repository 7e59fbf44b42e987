# Four slips gave a wrong value, and no error

## How it showed

| slip | result in 0.3.0 |
|---|---|
| `tso tenant create 9000 --above $(date +%s%N)` | The bounds' `max` was in the year 2187, even after a delete and a restore. |
| `?clutser=ID` or `?above=N` over HTTP | A timestamp, of whichever cluster answered. |
| A call for a tenant that had moved out | "Make it with `tso tenant create`", which gives its database two oracles. |
| `TSO_ZONE="z0"`, `TSO_ZONE=z0 # rack 4`, `TSO_DATA="/d"` | A new zone, and a relative directory named `"`. |

The same kinds were elsewhere. Unix seconds, milliseconds and microseconds are timestamps of 1970, so `--above` and
`advance --to` took them and protected nothing. `/v1/bounds` and `/v1/cluster` ignored parameters and bodies, the second
`count` was dropped, and so was a misspelt header. `--count 010` was 8. `TSO_ZOEN` was ignored.

## The fix

**Timestamps.** The leader refuses a target that is over a day ahead or over ten years old, unless it is forced, and names
the unit that the number looks like (`catalog/slips.go`). It is no rule of the log, so it needs no gate, and a leader of
0.3.0 does not make it. [An earlier decision](../decisions/upgrades.md) removed the first half, because scripts relied on
any value being taken. That is now a break with an upgrade step, since the slip cannot be undone and reaches all tenants.
To refuse only numbers that look like a Unix time would break fewer scripts, but would pass a dropped digit.

**Parameters.** Each route of the API lists what it takes (`api/parameters.go`). Probes, `/metrics` and the page are left
alone: a 400 to a liveness probe would restart a healthy process. Headers cannot be listed, since proxies add their own,
so only a near miss of `tso-cluster` is refused. Unknown fields of gRPC messages are still skipped, as protobuf intends.

**Deleted tenants.** Whatever can read the store's record says when the tenant was deleted. A reply to a request for
timestamps has no field for that, and released clients refuse a longer datagram. So HTTP, gRPC and PD callers are told
what is safe, and which command gives the time. `--must-be-new` refuses a deleted tenant, unless `--above` shows that its
database returns. A plain create still makes it again, as documented.

**Settings.** Every flag and variable passes through `address.Setting`. To strip every ` #` was rejected: `rack #4` and
`rack #5` would become one zone, so that form is refused. To strip quotes from `--data` is itself a hazard, because a
member that has run with them would start on an empty directory. So it is refused if the literal directory exists. To
refuse every unknown `TSO_` variable would stop scripts with a `TSO_VERSION`, and pods with a Service's variables. So only
a near miss is refused, and only while its flag is unset.

The libraries under `clients/` read no variable, take no timestamp, and advise no creation.

## Tests

`test/commands/slips_test.go`, `catalog/slips_test.go`, `api/parameters_test.go` and `address/setting_test.go`. The cost
was not measured: an HTTP request's query is parsed once more, and the name of each header is scanned.
