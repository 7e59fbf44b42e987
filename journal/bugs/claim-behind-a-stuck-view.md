# A restart and two failing primaries took over 10 s

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In the simulator, under `--lease 3s`: the store restarts, the group's first primary dies, and the
  second loses TCP while it is hidden from the client. The third server was reachable throughout, and served only after
  up to 11.7 s, under 5 seeds of 10.
- **Cause.** The third server claimed the group, but the primary could not see the seal, since deltas go by TCP. The
  store compared that primary with the other servers for 3.3 s before it suspected it.
- **Fix.** The store suspects at once a primary whose view has been stuck for 500 ms and lacks the seal of a claim
  (`holdsUpClaim` in `core/store/health.go`). Its clients have been waiting for a second by then.
- **Cost.** Such a primary loses all its groups, and not only the one that was claimed.
- **Test.** `TestRestartAndTwoFailingPrimariesLeaveTimeForTheThirdServer`.
- **Attacked.** An independent check parted two of three servers from the others, each with a client that reached only
  that server, and delayed every server's deltas. At 300 ms no server was revoked. At 600 to 900 ms the rule revoked
  about 20 a minute, and no call waited 6 s. Without the rule none was revoked, and calls waited up to 11.7 s.
