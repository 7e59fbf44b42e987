# True copies of a stopped store waited, if two of them lagged

Date: 2027-01-09. Found by an independent test of the operator's tools (DA2, DA5).

- **How it showed.** Two of six members were stopped 4 s before the rest, and all were moved by copying. Those two and
  two others started, with every server, and nobody was served.
- **Cause.** Each member [compared the marks with its own copy](marks-beside-a-later-log.md), so the two never voted.
- **Fix.** A heartbeat says that the marks vouch for its sender's copy. That covers as many earlier copies as a commit
  can leave out: two in a store of six, and in a store of four only the one that counts anyway.
- **Cost.** A field of the heartbeat. If those two copies are old, and a third member's is as old as most servers'
  files, all looks like this move, and the store restarts (R5).
- **Not taken.** To let the marks vouch for an original too. Three old copies then need no operator beside the one good
  disk, as under 0.2.0 (DA5). But that looks just like a disk whose member died with those servers, before an advance
  (DA4). So the store waits, and its status and the guide now say when to overrule it.
- **Tests.** `TestMovedStoreNeedsNoOperatorThoughTwoOfItsFourRunningMembersLag`, and the rule `few_lag` in
  `spec/copies.pml`.
