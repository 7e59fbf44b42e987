# A removed member sent TiKV's clients to a dead member

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A removed member still ran, and was first in clients' lists. One present member was dead. A quarter
  of the clients that started hung in their constructor.
- **Cause.** The removed member named a present one at random, and a constructor never leaves the one that it was given.
- **Fix.** Members answer every heartbeat of a removed member, which names one that has answered in the last half
  second.
- **Cost.** One small message for each such heartbeat, until the removed member is stopped.
- **Test.** `TestRemovedMemberSendsNoNewClientToADeadMember`.
