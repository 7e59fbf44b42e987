# Two fast clocks of six dragged a restart ahead

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Four members of six restarted the store, with half of the servers off. Two members' clocks were an
  hour ahead, and every timestamp followed them for good.
- **Cause.** While the servers cannot vote, a restart goes by the middle clock that it hears. Of four, it took the faster
  of the middle two. It also took readings that [were yet to be confirmed](fast-clocks-in-turn.md).
- **Fix.** It takes the slower of the two, among confirmed readings, as ordinary entries do.
- **Cost.** With several old disks, two slow clocks can now send timestamps back where it took three. The guarantee has
  always been for one.
- **Test.** `TestTwoFastClocksOfSixDoNotDragARestartFromABareMajority`.
