# Overruling an empty member could lock it out for ten minutes

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** After a blackout that left half of the disks, a script started the members and ran `tso member
  overrule` at once. In five runs of six the store then never restarted, and each repeat began the ten minutes again.
- **Cause.** The command also makes a member disown a membership that no log in reach holds. The two disks were not in
  reach yet, and the member went on disowning the membership after they came. To disown also marked the member itself as
  overruled, though the operator might have named another.
- **Fix.** A member takes the membership back from a member whose log holds it, unless that one is overruled. Disowning
  has a timer of its own.
- **Cost.** None.
- **Test.** `TestOverrulingAnEmptyMemberDuringACutRestartsTheStoreOnceTheCutEnds`.
