# A member that kept stalling kept a restart from beginning

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One member of four was dead, and one was stopped for 0.6 s after every 1.2 s of running. When a
  third restarted, nobody was served for as long as the stalls went on. Now service returns in 3.1 s, as it does with no
  stalls.
- **Cause.** A member waits 2 s before it restarts the store from its disks. The wait began afresh whenever no majority
  was in reach, which was so after each 500 ms of the stalling member's silence.
- **Fix.** The stretches in which a restart is possible add up, across breaks of less than 2 s (`hasWaited` in
  `core/store/restart.go`). The breaks themselves do not count. The last stretch must last 500 ms, and a majority must
  have been running for the whole wait. The other conditions of a restart are unchanged, and must hold as it begins.
- **Why order is safe.** The wait has two uses for order, and keeps both:
  - It gives witnesses, which are processes that remember more than the disks, time to be heard. The member still
    listens for 2 s with a majority in reach, and for the last 500 ms without a break.
  - It lets the clock pass the floors of an earlier restart, in case the disks have lost its entry. That restart may
    have ended unseen in a break. But if it ended within the last 2 s, a majority saved its entry in that time. One of
    those is in the majority that has been running for 2 s, so its disk has not gone back, and the latest log holds the
    entry.

  The wait for leases to run out comes later, in `openEra`, and is untouched. The models in `spec/` need no new rule.
- **Cost.** None in speed or formats. A member that is never in reach for 500 ms, or is out of reach for 2 s at a time,
  still does not count towards a restart.
- **Test.** `TestRestartBeginsThoughAMemberKeepsStalling`.
