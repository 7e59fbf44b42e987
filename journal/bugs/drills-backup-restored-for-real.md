# The restore of a drill's backup left the live cluster free to return

Date: 2027-01-09. Found by an independent test of the operator's tools (CB3).

- **How it showed.** The live cluster lost power, and a backup of its drill was restored in its place. The power
  returned, and both served within each other's reach.
- **Cause.** A drill forgets the live cluster's addresses, so that no rehearsal can halt it. The command did not say that
  the file was a drill's, and promised that the old store would halt.
- **Fix.** The command refuses such a file, and asks for the live cluster's own. `--overrule` restores it all the same,
  since it may be the only one left.
- **Cost.** To rehearse a real restore on a drill takes that flag.
- **Test.** `TestADrillsDescendantLeavesProductionAlone`.
