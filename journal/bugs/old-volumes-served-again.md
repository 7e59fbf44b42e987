# A replaced cluster served again through servers that remembered its successor

Date: 2027-01-09

- **How it showed.** The members' volumes were away, so a backup was restored at the same addresses, with the same
  servers. After a power cut the old volumes were mounted again. A tenant went back an hour, in 4 of 4 runs, and the
  status said that all was well. Three old volumes were enough.
- **Cause.** Only the successor's members spoke against the old store, and the old volumes had taken their places. Each
  server had a later file of the successor, but no file said what its cluster had been restored from.
- **Fix.** Members tell servers the cluster's descent: its ancestors, and when it was restored. A server saves that,
  joins no cluster that a file has replaced, and says so to any member of one that it hears from. One such server holds
  up a restart, and two halt a store that runs.
- **Cost.** No more messages in a healthy cluster. An answer to a mark grows by about 5 bytes, and after a restore by 12
  more, and 9 for each ancestor. To return to a replaced cluster now takes an overrule of each server.
- **Tests.** `test/recovery/old_volumes_test.go`, `internal/lab/sim/recovery/ancestry_test.go`,
  `test/identity/remembered_cluster_test.go` and `spec/ancestry.pml`.
- **Later.** [An independent check](../decisions/recovery-check.md) changed the rules for files of 0.3.0.

## Choices

| question | choice, and what lost |
|---|---|
| How does a server learn the descent? | Beside a mark, and beside the answers by which it chooses its cluster. The view would have been simpler, but it is part of each snapshot and of each entry's effect, so it needs version 5, and a cluster that is restored from 0.3.0 may stay at 4. A cached view can also date from before the restore. Release 0.3.0 skips the new fields, so nothing is gated. |
| Does one server halt a store that runs? | No: the threat model promises that one stolen key cannot. No signature can prove a restore, since a backup has no key of the old cluster's. One server only refuses, and the status names it. |
| How does an operator return? | By overruling the servers at the old store, which tells them. Each then saves that the old cluster has outlived the later one, and refuses that in turn. `--cluster` lost, because a unit file that comes back with the old volumes has the old ID. An overrule that only the members keep lost too: it ends after ten minutes, and the servers would then halt the live store. |
| Is the latest file always right? | No. That would lock the live cluster out after a drill, or after an `init` by mistake. It would also rest on the files' times. |
| Two restores of one backup? | Their dates decide, as between members. A server that has seen a restore happen takes it for the latest, since an earlier one may have been dated by fast clocks. |
| Files of 0.3.0, which have no descent? | A cluster counts as a successor if it had commands, ran at most of the other's addresses, and is later by both its file's time and its mark. A drill is at other addresses, so it is spared. A second `init` is not, and takes an overrule to undo. |

## What each part gains

- **The refusal** alone mends the run above, where every server knows.
- **The witness** mends the runs in which only some know, or those that know are still running in the successor.
- **R9** is narrower, since the old store calls the servers that it has had, wherever they now belong. It stays for a
  cluster that is cut off with servers of its own.
- **R135** is narrower, since a server that knows is near the old store, and refuses however late its word comes. It stays
  for servers that never met the successor.
- **A limit.** A server that was down during a return still speaks against the old cluster when it starts, and two halt
  it until they are overruled too. To spare that, the catalog would have to record the return, at version 5.

## Restarted callers with no ID (I4)

- **Servers: kept.** A server refuses a cluster that has tenants, that it has never been in, and that does not descend
  from the one which its `--store` stood for. It is no witness, since the stranger may be innocent. A server that was
  down during a deliberate new `init` now needs `--cluster` once, and its log says so.
- **The strict rule, "only the remembered cluster or a descendant": not kept.** It breaks three documented uses. A restore
  needs servers in a store that is still empty. A server may be pointed at another cluster. And a cluster that was formed
  by mistake must not keep servers from the original.
- **Agents and the command: not built.** Neither has a directory of its own, and an agent in a container would lose its
  file at just the restart that matters. One user's command talks to many clusters, often through one tunnel's address,
  and would be refused at each change. Both take `--cluster`, which protects a first start too.
