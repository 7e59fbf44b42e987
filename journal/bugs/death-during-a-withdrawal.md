# A death just as a member withdraws for its disk stops all service

Since fixed: such a member [grants to later servers](../decisions/later-servers.md) while it is proven.

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it shows.** One disk of four fills, or suddenly takes 10 s to sync, and a server registers. About 4 s later that
  disk's member [withdraws from Raft](full-disk-and-later-servers.md), to catch up in memory. Another member dies in
  that moment. Every server loses its lease, though three members are up. In the simulator nobody was served in the
  minute that was watched. A death 0.3 s later did no harm.
- **Cause.** A withdrawal counts as a start, so the member grants nothing until it is proven or
  [provisional](starts-on-full-disks.md). Both take a majority of the *other* members, and only two are left. That
  leaves a restart of the store, which needs the bad disk: a full one never saves it, and a slow one takes many syncs.
- **What would not be enough.** To keep the nonce by which servers know the member's start. Its grants would then count
  at once, but it makes none.
- **Left to try.** The member has forgotten nothing, so it could go on granting from its own catalog, under its old
  nonce, until it has caught up. Or it could stay in Raft, and apply committed entries in memory, ahead of its disk.
  Either is a new rule of the protocol, and needs a model in `spec/`.
- **Test.** `TestDeathOfAMemberJustAsAnotherWithdrawsForItsDiskStopsNoService`, in `internal/lab/sim`, is expected to
  fail.
