# A store never restarted if only a wiped member knew of the last restart

Date: 2027-01-05. Found by a sweep of the simulator's seeds.

- **How it showed.** `tso-lab sim --seed 952002491` at c967ba44 gave no service. A strict store of three waited for good
  with every member up. Seed 179918037410508 had the same cause.
- **Cause.** A restart ends with a log entry that updates the membership. A member with an empty disk heard of that
  entry, and the others lost power before their disks said that it was committed. A restart counts only members that
  agree on the latest membership, and members come to agree by telling each other. But a member told nobody until its
  own disk held the cluster's name, so the one that knew most kept silent.
- **Fix.** A member also tells a peer whose log has reached the entry that made those members (`tellMembership` in
  `core/store/peers.go`). The silence was there so that a name which no disk holds cannot keep members from forming a
  cluster, and that still holds. `spec/starts.pml` lets an empty member tell one that has formed.
- **Cost.** None while at most one disk forgets. If the other disks lack the entry, the store now waits for an operator,
  as it does when any other member remembers more than they hold.
- **Test.** `TestWipedMemberTellsTheOthersOfARestartThatTheyHaveForgotten`.
