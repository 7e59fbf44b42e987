# A mark of a lost command expired

Date: 2027-01-09. Found by an independent test of the store, and a review of the known issues, at e7d5cee1 (ST2, J4,
J5).

- **How it showed.** Servers without files used a store that had gone back. A server returned with signed proof of a
  lost advance, nothing halted, and that server gave a timestamp an hour back. With 60 servers, 5 s late was enough.
- **Cause.** A command older than the trail's 256 digests was taken for present. And any change of members voided all
  earlier marks, lest they be a second store's.
- **Fix.** Marks are judged by [the lineage](../decisions/histories.md). A mark is a second store's only if its era
  began after the change that it lacks.
- **Cost.** Below cluster version 4, a late mark of lost ceilings can need an operator, if a command has followed the
  restart. What is still missed is in the known issues, under R84.
- **Test.** `TestMarkOfALostCommandNeverExpires`, `TestLateWitnessOfALostCommandHaltsTheStore`. Against false halts,
  `TestHistoryContainsAllItsOwnPast`.
