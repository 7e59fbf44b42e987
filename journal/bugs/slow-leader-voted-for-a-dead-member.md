# A slow leader of three votes for a dead member's clock, and timestamps fall behind

Date: 2027-01-07. Found by an independent tester. **Open.**

- **How it shows.** In a store of three, the leader's clocks ran at about a fifth of their speed, and a follower died.
  Timestamps fell 3.1 s behind real time, and recovered after about 8 s. Order was kept. Four members are not affected.
- **Cause.** The leader carries the dead member's last reading forward by its own clock, until that clock says that it is
  too old (`clockOf` in `core/store/time.go`). So its slow time has two votes of three, and the servers' clocks are not heeded.
- **Left to try.** A reading could also expire by a live member's clock. But a racing member could then void the readings
  of sound ones, and under `--trust-clocks` a restart's order depends on those. It has not been tried.
- **Test.** `TestTimestampsStayNearRealTimeThoughAMemberDiesUnderASlowLeader`, in `internal/lab/sim`, is expected to fail.

What was left of this ended with [the vacant seat](../decisions/vacant-seat.md): no two members are a majority now.
