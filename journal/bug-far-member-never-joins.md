# A far member does not join after a blackout (open)

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Three members were near, and one 800 ms away. After a blackout the far one stayed unproven. When a
  near member and two servers died, calls waited 13 s, against 6.5 s without the blackout.
- **Cause.** Not traced. The near majority seems to drop the far member's heartbeats as [too old](bug-far-members.md).
- **Left to try.** Judge a heartbeat's age by its own sender's round trip.
- **Test.** `TestFarMemberJoinsAfterABlackout` is expected to fail.
