# A member with an old command line could not rejoin a store of two

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Under TLS, two members of four were removed. A third then started on an empty disk, with all four
  in `--peers`. It never joined, and nobody was served.
- **Cause.** A starting process believes a majority of its own list, or one that two other members agree on. Here there
  is only one other.
- **Why no design can fix it.** The member hears one key say that the store is the two of them. A thief with a revoked
  member's key can say just that, while the real members are out of reach. The empty disk knows nothing that tells them
  apart. To believe the thief would be to share the cluster's secrets with it, and refuse honest keys.
- **What changed.** The guides said that an old command line always works. They now say to update `--peers` in a store
  of two. The tester saw service return in 1.1 s with that.
- **Test.** `TestEmptyMemberWithAnOldListJoinsAStoreOfTwo` is expected to fail.
  `TestStartingProcessBelievesOnlyAMajority` has the thief.

What was left of this ended with [the vacant seat](../decisions/vacant-seat.md): no two members are a majority now.
