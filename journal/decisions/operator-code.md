# Less code between the operator and the store

Date: 2027-01-05

- **Problem.** The commands, the HTTP and gRPC handlers, the status page and the metrics had about 7,000 lines, nearly a
  quarter of the product. We wanted 500 fewer.
- **Choice.** Wherever one job was done in two ways, we kept one. Three conveniences went. The typed Admin API and every
  defence against a hostile peer stayed.
- **Deciding figure.** About 400 lines went. The next hundred would have made the API or a defence worse (reasoned).

---

## What went

| before | now |
|---|---|
| Metrics were exported in three ways, and a scrape took the core's lock about thirty times | One collector, which takes it twice, and more for a member's status |
| A command stated its arguments in its usage line, in a check, and in a list of required flags | The usage line decides, and a wrong call prints it |
| Each table had a header, a row and a function for the whole list, in three places | A type's `row` returns both, and one function prints any list |
| Three parsers read a tenant, a group or a server for the commands | `report.ParseSubject` |
| Two kinds of changing command, with and without a look at the status | One |
| The store offered a method for each read of the catalog | `Read` |
| The page counted builds by itself, and escaped a sentence piece by piece | It uses the upgrade's list of processes, and escapes once |

Sixteen of the lines only moved: the function that arranges `tso-lab`'s commands now lies in `tso-lab`.

## What a user loses

- **The shell completes commands and flags, but no longer groups and servers.** Each Tab fetched the whole status.
- **`tso cert --viewer` writes no PKCS#12 file.** The documented steps gain a line of `openssl`, and the binary loses a
  dependency.

The page also counts a build's members and servers together, and an idle server's bar is empty.

## What stayed

These were read and reasoned about, and not built. The sizes are estimates.

| idea | lines | why not |
|---|---|---|
| One flat `ChangeRequest` instead of a message for each operation | 60 | The `.proto` file would no longer say which fields an operation takes, and events would be worded worse |
| No charts for one tenant, group or server | 35 | They are how an operator sees a wait that is over 5 s old. The bound on load reports would have to stay anyway |
| A restore in one message | 20 | Without TLS, every call to a member could then be 48 MiB |
| No limit on a stranger's calls, now that calls are charged for memory | 20 | One connection could then fill the strangers' pool |
| No record of denied calls | 50 | It is the only trace of someone who tries commands with the wrong certificate |
| No limit on header lines | 40 | Go 1.26 limits only the bytes, and [a stranger took 815 MiB](sharing.md) that way |
| No `--overrule` for `init` and `restore` (built, and put back) | 35 | In a disaster, the operator would have to name every leftover server, and guess when the new ones had registered |
| The agent probes only when it is asked whether it is ready | 25 | `/readyz` would block during an outage |
| Metrics' labels from the names in the `.proto` file | 0 | The conversion is as long as the tables |

We had expected the page and the commands to share much of their rendering. They already share the data and the
sentences, and what is left is layout.

## A second pass

The product was still 247 lines over its limit. A first attempt reached the limit by deleting features: the charts of one
tenant, group or server, the marks of failovers on them, the page's lists and tabs, the record of denied calls, and
`restore --dry-run`. We did not ship it, because each of those answers a question that an operator has. These changes
took 269 lines of Go instead, and changed no wire or disk format.

| before | now |
|---|---|
| The page's labels, headline and lists were built in Go, in five types that only the template read | `page.html` has them. It grew by 30 lines, and the Go fell by 146 |
| A server kept its own histogram of waits, and counted each wait in two functions | It uses Prometheus's histogram, and one function |
| The status had its own copy of `version.Build`, and witnesses their own way to shorten a list | They use the common ones |
| The product held three things that only the lab used | They lie in the lab, where the express datagram now has a second, independent encoder |

We drew 88 pages with the old code and the new, from the same data. Apart from styles, the spelling of links, the charts'
labels for screen readers and the commas named below, they were the same.

A user sees these differences:

- The page writes 40000 without a comma, as `tso status` does, and lists a server's groups with the worst first.
- `tso top` and `show` print every rate with one decimal. A failover's groups with no standby have a column of their own.
- A server's and the cluster's refused requests now include throttled ones, as a tenant's and a group's already did.
- The event of `tso member remove A` ends in `--destroyed A`, which is what the command declares.
- An error names five witnesses and not three, and no longer says that `tso status --json` lists the rest.
