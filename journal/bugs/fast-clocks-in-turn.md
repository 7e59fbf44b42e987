# Two clocks that were fast in turn dragged timestamps ahead

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** One clock of three was a day fast, and its member was switched off. A moment later a second clock
  jumped. Timestamps went a day ahead for good, though two fast clocks had never run together.
- **Cause.** A member's last reading counts for 1.5 s, and so made a majority with the second clock. This had been listed
  as something that no design can fix, because a shorter memory only narrows the window.
- **Fix.** When a member sees any clock jump ahead, or hears one anew, the readings that are ahead of the store's time
  cannot move it until they have been taken again. A heartbeat's echo shows that it was sent after that moment. So both
  clocks were fast before it, and still are after it. See `noteClock` in `core/store/time.go`.
- **Cost.** When most clocks do jump ahead, the store follows about 0.1 s later.
- **What stays.** The servers' vote between two members' clocks still counts for up to 3 s. An even store that restarts
  goes by the middle clock of those that it has heard.
- **Test.** `TestTwoFastClocksInTurnDragNoTimestamp`. The simulator's judge no longer counts a clock as fast after it has
  been put right.
