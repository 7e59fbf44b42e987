# Members' brief stalls added up, and put off a failover

Date: 2027-01-06. Found by tracing [slow disks on busy machines](hasty-elections.md).

- **How it showed.** Under `--lease 3s`, members that stalled for 30% of the time took over 4 s to suspect a dead
  primary.
- **Cause.** A member does not count its own stalls as a server's silence, since renewals may be waiting in its socket.
  It went on excusing each stall long after it had read that socket.
- **Fix.** Once a member has run through half a second of a silence, each further moment that it runs takes as much off
  the excuse (`excuseStall` in `core/store/health.go`). With syncs of 400 ms and the leader dead too, the median wait
  fell from 6.1 to 5.0 s.
- **Cost.** A server that stalls together with most members is borne for less long, but no less than if they had all run.
- **Test.** `TestMembersThatKeepStallingFindADeadPrimaryInAboutALease`.
