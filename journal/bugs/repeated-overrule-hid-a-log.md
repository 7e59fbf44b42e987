# To repeat `tso member overrule`, as its message advises, lost an advance

Date: 2027-01-09. Found by an independent search for wrong answers in 0.3.0.

- **How it showed.** Three old copies started with one fresh copy, and no server had its file. The operator overruled
  the fresh one's member while two members were down, and repeated that once they ran. An old log won, and a tenant went
  back an hour, in 3 runs of 3.
- **Cause.** The command vouched for a copy while that was in doubt, and otherwise disregarded its member for ten
  minutes. The first command ended the doubt, so the second had the other meaning.
- **Fix.** Four rules, since a repeat can come at any time. Each stops a case that the others let through.
  - To overrule a member on a copy only vouches for it. A heartbeat now says that its sender is on a copy even once that
    is vouched for. An overruling that came before the member was heard ends when it is.
  - The operator's word counts only while a log as late as that copy is in reach. Otherwise a repeat would let the old
    copies go on alone if the fresh one's member died.
  - No overruling hides a log that can be fetched. That covers a directory which has come to pass for an original. No
    document asked for the opposite: the status never names such a member.
  - An overruling does nothing to a member that helps to commit and is no witness. It used to make that member give up
    the only copy of an advance, if the others went back within ten minutes.
- **Cost.** A field of the heartbeat. To give up what only a member on a copy remembers, the operator must now start it
  on an empty directory first.
- **Not taken.** A flag for each meaning would leave nothing to guess, but breaks the commands that 0.3.0 prints. To let
  an early overruling vouch once its member is heard would vouch for a copy that the operator may never have seen.
- **Tests.** `TestRepeatedOverrulingOfAFreshCopyUndoesNoAdvance`, `TestOverrulingMakesNoMemberOnACopyGiveUpAnAdvance`,
  `TestOverrulingThatComesOnceTheStoreServesSilencesNoMemberLater`, and `spec/overrules.pml`.
