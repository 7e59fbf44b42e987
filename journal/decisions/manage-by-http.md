# A control plane manages tenants through an agent

Date: 2027-01-10

- **Problem.** Outside Go, a control plane had to call `Position`, fill in `id`, `based_on` and `began`, and search for
  the leader, before its first `Change`. A mistake in any of those repeats a change, or lets a late one undo a later.
- **Choice.** `tso agent --manage` offers five HTTP calls over the package `admin`, which already does all that.
- **Deciding figure.** No retry is written twice. Of 64 creations with `must_be_new` by 8 callers, while the leader was
  killed, all 64 got 201.

## Options

**Where.** Members could answer HTTP themselves. But a caller would again choose among them, and need the check of a
second member under TLS. The agent is already what other languages run.

**Who may call.** An agent trusts whoever connects. That was tolerable for timestamps, and is not for a delete.

| option | verdict |
|---|---|
| a bearer token in a file | One more secret to make and rotate. It says no more than the file's permissions, which a socket has too. |
| Unix sockets only | Safe, but the HTTP clients of Java and of Node's `fetch` cannot use one without more code. |
| a port, only with `--trust-local-users` | It leaves no safe way to use a port. A privileged port keeps others from listening, not from connecting. |
| at a port, ask the kernel who has connected | Chosen. `/proc/net/tcp` has the user. A socket that its process has closed can be listed as root's, so a row needs an inode. Java's IPv4 connections are in `tcp6`. |

Netlink's `sock_diag` would spare the scan of the table, but the agent's systemd unit forbids netlink.

The guards against cross-site requests and DNS rebinding let a page at a name without a dot pass as the agent's own.
No page has reason to manage, so any request with `Origin` or `Sec-Fetch-Site` is refused. `Sec-Fetch-Mode` is not,
since Node sends it.

**A body, and not a query.** JavaScript rounds 471600000000000123 without a word. In a query that cannot be seen; in
JSON a number can be refused and a string demanded. `null`, which `JSON.stringify` writes for `NaN`, is refused too: it
would have created a tenant with no `above`.

**Without `--manage` the calls answer 403.** A 404 to a `DELETE` reads as "already gone".

**UUIDs.** A hash with `must_be_new` was the first idea. It fails when an answer is lost: the repeat gets the same 409
as a collision. A unique column in the control plane's own table tells them apart, and makes a plain `PUT` safe to
repeat.

## Tests

`test/manage` passes every request and answer through an OpenAPI validator, with unknown fields forbidden, and demands
that each documented success and 404 occurs. It is a module of its own, so the validator is not in the product.
