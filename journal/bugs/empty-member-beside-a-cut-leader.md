# An empty member waited for ever for a leader that had no connections

Date: 2027-01-09. Found by `tso-lab sim --restores`, in seed 7700002234 at 77dd233e. Restores played no part.

- **How it showed.** Three members of four were up and linked, and a tenant was not served for 10 s.
- **Cause.** The fourth was the leader, and had lost all its connections but not its datagrams. Hedges kept its place, and it
  said that it could commit. One of the three had started on an empty disk. It asks for a log only from those that can
  commit, and a request and a log both need a connection. It would copy the other two's log only if nobody could commit.
  Without it, those two could neither elect another leader nor restart the store.
- **Fix.** An empty member copies a partner's log unless a member that can commit is also connected to it. The restart that
  follows was there already. When a copy is safe has not changed: `spec/quorums.pml` allows one whoever commits.
- **Cost.** That restart, which dismisses every server.
- **Test.** `TestEmptyMemberCopiesALogThoughALeaderWithoutConnectionsClaimsToCommit`.
