# Late copies of a dead member's grants put off a restart

Date: 2027-01-08

- **How it showed.** `TestLateGrantsOfADeadMemberDoNotPutOffARestart` failed under seed 3 after a change had reshuffled
  the simulator's draws. It failed under 4 seeds of 40 before that change, and 7 after.
- **Cause.** A server took every grant for a sign that its member was alive, even one for a round that the member had
  already granted. So it still heard a majority, and went on asking the others for long leases, which a restart waits
  out.
- **Fix.** Such a grant is no sign of life (`core/server/renew.go`). The test then passed under 60 seeds of 60.
- **Cost.** None that we know of: a grant that was merely overtaken follows one that counted.
