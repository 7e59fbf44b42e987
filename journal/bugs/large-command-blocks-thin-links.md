# A large command held up every other entry on thin links

Date: 2027-01-10. Found by a test of real processes on thin links (NC1).

- **How it showed.** At 4 Mbit/s, timestamps fell 42 s behind while 100,000 random IDs were created. If the entry took over 5 s to cross, each
  attempt cost an election, and the command might never end.
- **Cause.** The command was one entry of 900 KB, and no entry overtakes another.
- **Fix.** From cluster version 6 [the list goes ahead in parts](../decisions/busy-members.md#lists-in-parts), with other entries between them.
- **Cost.** Six more commits for 100,000 IDs on quick links, and up to 24 on thin ones. Other commands of operators still wait behind the list,
  and are told to repeat. The delta to each server is still one message.
- **Tests.** `TestLargeCommandEndsThoughItTakesSevenSecondsToCrossTheLinks`, `TestRaisesAndAFailoverPassALongListOnThinLinks`,
  `TestLongListTakesEffectWholeThroughTheStoresFailures`, `TestCommandTakesItsOwnWholeListOrNone`, and `spec/lists.pml`.
