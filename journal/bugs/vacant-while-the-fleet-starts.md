# A group stayed without a primary for as long as other servers kept starting

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** After a power cut, 130 servers started 0.13 s apart. A tenant whose standby was the third of them
  waited 17 s, until its old primary came last.
- **Cause.** After a restart each server takes back its own groups. The rest went to other servers only when none had
  been taken back for 300 ms, and nothing limited how often that wait began afresh.
- **Fix.** The whole wait is 2 s at most, from the first live server (`adoptVacant` in `core/store/lead.go`).
- **Cost.** In a fleet that starts slowly, the servers of the first 2 s get every group, and the balancer hands them on
  at 64 a second. Any pause of 300 ms had that effect before.
- **Test.** `TestGroupWithALiveStandbyDoesNotWaitForAFleetThatStartsSlowly`.
