# A refused removal of a member called another removal off

Date: 2027-01-09. Found by the simulator's sequential model of commands, in 5 of 1,000 histories.

- **How it showed.** A `tso member remove` that was waiting failed as called off, after one of another member was refused.
- **Cause.** The record of a refused command names no address. That matched a plain removal's lack of a newcomer.
- **Fix.** A command that failed calls nothing off.
- **Cost.** None is known.
- **Test.** `TestRefusedRemovalOfAMemberCallsNoOtherOff`.
