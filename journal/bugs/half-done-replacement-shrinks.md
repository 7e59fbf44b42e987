# A replacement that had timed out shrank the store later

Date: 2027-01-09. Found by an independent test of real processes (DD5). Fixed on 2027-01-10.

- **How it showed.** One member of four was dead, so the replacement of another added its newcomer and timed out. The
  operator removed the dead one, and saw four healthy members. Within 5 s there were three.
- **Cause.** The leader finished a half-done replacement whatever the store's size had become.
- **Fix.** The entry that removes a third member calls the replacement off, if that was stuck on a disk which the entry gives
  up, and an even store is left with both of its addresses. A repeat is then told that its newcomer is a member already.
- **A wrong first try** called it off at any such removal. `TestConcurrentChangesOfMembersFollowASequentialModel` then found a
  replacement left half done by a removal that merely ran beside it.
- **Cost.** None. An operator who does want the old member gone removes it, and is warned of the vacant seat.
- **Test.** `TestHalfDoneReplacementVacatesNoSeatOnceAnotherRemovalHasMadeTheStoreEven`.
