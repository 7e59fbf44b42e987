# A server that was restored from a snapshot of its memory repeated values

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A tenant got one timestamp twice, even with confirmed requests, when its primary was restored: with
  grants on their way, after one round, after the members had restarted, or beside its original.
- **Cause.** Values were taken after their round, so a snapshot of the round did not say whose they were. And a member
  learned that a round was complete only from a later one, and forgot that when it restarted.
- **Fix.** Values are taken first. A member grants to one history of a server only, which it knows by a chain of random
  links. Values leave, a seal is reported and a server leaves only once a majority has accepted a later link. A member
  that has restarted counts only once the others have done so without it. A server that misses a whole membership
  registers anew. See `core/server/clones.go`, and `spec/clones.pml` for the model.
- **Cost.** A renewal grows by 80 bytes, and a grant by 17. A transfer and an orderly exit each take one more round trip
  to the store. A member is ready 0.4 s later. If another member is lost in that time and leaves a bare majority, the
  servers wait 1 s and register anew, which is a failover of all their groups.
- **Tests.** `restored_memory_test.go` in the simulator, and `copies_test.go` in `core/server`.
- **Attacked.** An independent check made a copy and its original take turns on one machine, amid all the seeded faults
  (`TestNoCopyOfAServerGivesAWrongAnswerInASeededRun`). Over 3,000 runs gave no wrong answer. It found two other bugs:
  [a restored server that never served](restored-server-never-served.md), and
  [a member that returns](returning-member.md). One needless failover remains, in about one seeded run of 200: a
  server registers anew if a member refuses its chain, probably after it restarted and took a very late renewal first.
