# A server could give up another's lease

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check on the simulator, honest servers gave a backward timestamp a minute after a
  thief had gone. It took new disks in two members, one after the other, and then a partition.
- **Cause.** A member that was catching up took the thief's renewal for another server's incarnation, which said that it
  had stopped. When the catalog showed whose incarnation that was, the member corrected the address and kept the rest.
- **Fix.** The member forgets all that the wrong address said, and never merges renewals from two addresses.
- **Cost.** None.
- **Test.** `TestWhatAThiefSaidOfAnIncarnationIsForgottenOnceItsServerIsKnown`. The simulator's
  `TestAServerCannotGiveUpAnothersLease` showed it first, and no longer does now that every request is confirmed.
