# A public package for control planes

Date: 2027-01-08

- **Problem.** A program that created tenants had to run `tso`, or use raw gRPC, where finding the leader, `id`,
  `based_on` and retries took 33 lines.
- **Choice.** The package `admin` is a thin layer on the commands' own client, and the commands make their changes
  through it. So their tests cover it, and each request is built in one place.
- **Deciding figure.** None; the choice is about where logic lives.

---

- **It has types of its own.** Aliases of `core/report` would have been shorter, and would have made every field of the
  status, and the internal types of IDs, a public promise.
- **The commands' client was made for one command.** It calls fixed addresses, and once a second member has said that a
  member's key is not revoked, it believes that for good. Kept for months, it would have believed a revoked member and
  lost a store whose members had been replaced. So the package makes a new one every 5 s while there are calls, and
  hands on the members and the cluster's ID. That costs each member one handshake in 5 s. A client for each call would
  have cost it one a call.
- **Reads wait for a leader.** A command prints a stale answer with a warning, but a program that reads "no such tenant"
  acts on it. Only `Status` may be unconfirmed.
- **A change of members is planned in `internal/api/admin`,** for both. Its command words the result by the store as the
  plan found it, and a second look could differ.
- **`Over` is exported for the commands,** which share their connections with their progress reports. Its argument is
  internal, so no other module can call it.
