# A late call for votes added up two forgotten votes

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A store of four lost a confirmed create, though only one disk was old at a time. A candidate froze
  with one vote, and woke after two disks had gone back in turn.
- **Cause.** A member answered a call for votes that had been sent to its previous process.
- **Fix.** A member drops Raft messages that were sent before the first heartbeat that it had from the sender.
- **Cost.** None.
- **Test.** `TestVotesFromBeforeTwoOldDisksElectNobody`.
- **Attacked.** An independent check found that the test had come to pass without the fix, because the late call came
  too early. It now tries several delays.
