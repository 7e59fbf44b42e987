# A replaced store served on if only a minority heard its successor

Date: 2027-01-09. Found by an independent test of the operator's tools (CB4).

- **How it showed.** The restored cluster reached two of six old members, or knew the address of only one of four. Those
  halted, the others restarted the store without them, and both clusters served.
- **Cause.** A call was evidence only at the member that got it.
- **Fix.** A member that hears two successors passes their calls on to the other members, which judge them as their own.
- **Cost.** One new message, which a member of 0.2.0 ignores. A present member's key can halt the store this way, as it
  could already by signing a mark. No other key can.
- **Test.** `TestReplacedStoreHaltsThoughOnlyOneMemberHearsItsSuccessor`, and the rule `relay` in `spec/successor.pml`.
