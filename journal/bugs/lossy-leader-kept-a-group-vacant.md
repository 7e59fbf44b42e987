# A lossy leader kept a group vacant until the 10 s were over

Date: 2027-01-09. Found by the simulator, when a change to renewals shifted a scenario's random draws.

- **How it showed.** After a blackout on slow disks, the leader's link became lossy and a primary died. Service took
  10.02 s. The build before that change took 10.2 s in one of 48 other seeds.
- **Cause.** The leader got the servers' registrations through, and so earned another 1.5 s before it made way. The dead
  server's group waited for an entry all that time.
- **Fix.** While groups are vacant, a leader makes way after twice the time that a commit should take, or 0.75 s.
- **Cost.** A leader that pauses for 0.75 s while groups are vacant may cause a needless election.
- **Test.** `TestLossyLeaderMakesWayThoughEveryDiskIsSlow`, unchanged.
