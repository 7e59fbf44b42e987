# A replacement that was half done removed a confirmed member, or never ended

Date: 2027-01-09. Found by an independent test of the fixes to commands (AC2, AC6).

- **How it showed.** While both counted, `member add A` succeeded and `replace A E` failed as called off. The leader then
  removed `A`. And it did not finish an interrupted `replace A E --destroyed B`.
- **Cause.** The addition of a member takes no step, so it left the replacement's record as it was. That record did not
  hold the destroyed disks.
- **Fix.** The leader refuses such an addition, and the record holds the disks.
- **Cost.** None.
- **Test.** `TestAdditionOfAMemberThatIsHalfReplacedIsRefused`, `TestStoreFinishesAReplacementBesideADestroyedMember`.
