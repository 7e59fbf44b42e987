# A standby that kept registering anew never finished its wait to claim a group

Date: 2027-01-07. Found by a sweep of the simulator, with seed 891522344667228 at 39d580d9.

- **How it showed.** No client could reach a group's primary, and nor could its one standby. The standby first claimed
  the group 8.7 s later. Meanwhile one member was restored from snapshots of its memory again and again, and delays of up
  to 25 ms made rounds fail under a lease of 48 ms.
- **Cause.** A server whose rounds keep failing counts as congested, and waits 3.4 s before it claims. It keeps that wait
  with its incarnation. The restored member refused the standby's links, so the standby registered anew at 17.7, 21.2 and
  25.8 s, and began the wait again. `handleFork` allows one member to cause that only once a minute, but only while a
  majority of the others can commit and has been heard recently. Late grants can break that condition for a moment.
- **Fix.** Both of the remedies are made: [the wait outlasts an incarnation](pausing-server-never-claims.md), and
  [`handleFork` gives the others longer](cloned-member-costs-a-second-registration.md).
- **Tests.** `TestHiddenPrimaryLosesItsGroupThoughRestoresMakeItsStandbyRegisterAnew`. The seed itself now takes another course.
