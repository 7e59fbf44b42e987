# Servers vouched for copies that a member's log showed to be old

Date: 2027-01-09. Found by a second reading of [the last fix](marks-beside-a-later-log.md). An independent test of the
operator's tools found the second case too (DA4).

- **How it showed.** Two servers were down since two members' directories were copied. A third member ran on, and died
  before an advance. After a blackout those five started, and the tenant went back an hour. And copies that did wait
  stopped waiting once their members were restarted.
- **Cause.** Only a mark counted as a sign that the store had gone on. And a waiting member fetched the latest log, by
  which it was judged at its next start.
- **Fix.** An entry that another member has applied counts against a copy as a mark does, until the copy's member has
  had a leader. No member fetches a log while copies are in doubt.
- **Cost.** None in a store of four, since three copies of a stopped store hold each committed entry. For six, see
  [lagging copies](lagging-copies-stopped-a-move.md).
- **Attacked.** While one of two copies was down, the other was no longer in doubt, and fetched the log (EA1). A copy for
  which nobody has vouched now fetches one only beside a majority that could restart. The test covers that.
- **Tests.** `TestNoServerVouchesForCopiesThatAMembersLogShowsToBeOld`, and the rules `commits` and `keeps_log` in
  `spec/copies.pml`.
