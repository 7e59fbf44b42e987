# A provisional member's grants never count for a later server that is cut off

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it shows.** One disk of four is full, and its member has long been
  [provisional](full-disk-and-later-servers.md). The servers are cut off from a second member, and all is served. Then
  they restart in turn. Nobody is served in the 25 s that were watched, and each server registers anew every 2 s.
- **Cause.** A server counts the grants of a member that has started only after a round that did without them, unless
  that member saw it register (`fromNew` in `core/store/grants.go`). A provisional member learns of servers from a copy of
  the log, so it never says that it saw one register. With a second member cut off, no round can do without it.
- **Left to try.** In `becomeProvisional`, set `fromNew` for the servers that registered after the entry with this start's
  nonce. No earlier life of the member can have granted to those. The rule guards against a restored copy of a server, so
  it bears on order, and needs a model in `spec/provisional.pml` first.
- **Test.** `TestProvisionalMembersGrantsCountForLaterServersThatAreCutOffFromAnother`, in `internal/lab/sim`, is expected
  to fail.
