# A command names the position that it was based on

Date: 2027-01-05

- **Problem.** An operator's command that was delayed in the network could arrive after a later one, and undo it.
- **Choice.** Each attempt names the position that the store's log had reached. The store refuses it if another command
  has named the same thing since.
- **Deciding figure.** The options were reasoned. Without the checks, the simulator finds an undone operation within 7
  seeds.
- **Superseded in part.** A request that has no basis is now [refused](../bugs/unbased-command.md).

---

The catalog remembered only the IDs of completed commands. A review sent a different command under such an ID: it was confirmed and not
done, and a split without tenants panicked every member at every start. The review also held back a `tenant delete` until its operator had given up and created the tenant
again. The delete had never reached the store, so its ID was new, and it undid the create.

**Choice.** The catalog keeps a record of each recent command: a digest of its content, and what it named. Each attempt at a command carries its *basis*, a position that
the log had reached just before. An attempt is refused if another command has named the same thing since. The `tso` command then repeats it with a new basis, so the
rule stops only attempts that nobody waits for. With either check taken out, the simulator finds an undone operation within its first 7 seeds.

**Options** (reasoned; only the choice was built).

| option | why not |
|---|---|
| A deadline in the command | It trusts the operator's clock, and an operator who presses Ctrl-C gives up before the deadline. |
| Refuse an attempt if *any* command came between | Of n operators at once, one would succeed in each round. `tso bench` sends hundreds at once. |
| A revision in each tenant's record | A delete of a tenant that does not exist would need a tombstone, and [those are gone](offsets.md). |
| A fixed table of revisions, by a hash of the name | A command with thousands of tenants would collide with every other, and could starve. |
| A revision alone as the basis | A restart from old disks reuses revisions. A position also has the term, which rises. |
| Refuse a request that has no basis | A first try with `grpcurl` would fail. Such a request is unchecked instead, and the API's reference says so. |

The records are bounded: 4,096 commands, naming 200,000 tenants and groups in all. An attempt whose basis is older than the oldest record is refused, since the catalog cannot tell.
A common destination is no conflict, or merges into one group would refuse each other. The balancer's operations leave no record, so they refuse nobody; those of a `tso rebalance`
carry its basis. Revocations, advances and `upgrade finalize` only ever add, so a late one undoes nothing. The cost is one more round trip for each command.

**Changes of members** needed one more rule. The leader proposes their steps before the catalog has seen the command, so it makes the check itself. That check cannot see a command that is still
in the log, so the leader takes no step while another command for the same address is there. Without that rule, a scenario removed a member just after `member add` had been confirmed.

**A wrong first try.** The simulator at first delivered a "copy" of a command whose original had found no leader. The judge had not heard of that command, and called its tenant a ghost.
A copy now follows an original.

## Fuzzing sequences

The older fuzz targets applied one entry, and the crash needed two. `FuzzSequencesOfEntries` (the catalog, with a snapshot loaded before every entry) and `FuzzSequencesOfCommands`
(the gRPC service, a leader's core, and servers' proposals) now read the fuzzer's bytes as choices, draw sensible commands, and distort their fields. With the old crash put back, both found it within a minute.
They found no other crash. They did find that one server whose `--zone` is not UTF-8 made `tso status` fail for everyone, since gRPC refuses such a string; such a name is now refused.
Run them with `-fuzzminimizetime 0`: with 5 s for minimizing, each tried about 60 inputs in a minute, and with none 2,000 and 4,800.
