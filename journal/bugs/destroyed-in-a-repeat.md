# A repeat of a change of members ignored a further destroyed disk

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A and B of five members were dead. After `tso member remove A --destroyed A`, the store of four
  confirmed no command. A repeat with `--destroyed A,B`, which the guide advises, changed nothing.
- **Cause.** The leader read `--destroyed` only while the member had yet to be added or removed.
- **Fix.** The command is also unfinished while the store waits for a disk that it names.
- **Cost.** None.
- **Test.** `TestRepeatOfAChangeCanNameAnotherDestroyedDisk`.
