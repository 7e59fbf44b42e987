# A deaf member passed for a far one, and slowed a restart

Date: 2027-01-06. Found by a sweep of the simulator: seed 893056134301465, at 3539c887.

- **How it showed.** Four members of six began a restart, and none called an election for 8 s. A fifth could send, but
  heard nothing.
- **Cause.** A round trip is measured by the age of the echo in a heartbeat. The deaf member kept sending the last echo
  that it had, so it seemed ever further away. One of the four was not proven, so the deaf one stood in for it in the
  nearest majority. The distance rose to its limit, and a cycle of turns to campaign took 10 s.
- **Fix.** An echo counts only for 1 s after it first came. See `roundTrip.add` in `core/store/distance.go`.
- **Cost.** None is known. A far member that hears sends a new echo far more often than that.
- **Test.** `TestDeafMemberDoesNotSlowARestart`. Its restarts took up to 5.6 s, and now take 2.3 s.
