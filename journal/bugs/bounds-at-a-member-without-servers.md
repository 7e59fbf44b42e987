# A member that reached no server gave no bounds

Date: 2027-01-09, and fixed a day later. Found by an independent test of real processes (DD1).

- **How it showed.** One member was cut off from the servers alone. `GetMinTS` of a TiKV client that used that member timed
  out for 18 to 22 s. With 0.2.0 it took 0.9 s. A member that heard servers which could not hear it called no tenant unknown.
- **Cause.** A member does not guess the bounds without a server's mark, since the store may have gone back. It asked
  only the servers that it heard itself, and TiKV's client asks only one member.
- **Fix.** If it hears no server, or none has answered in 30 ms, it also asks through the other members in turn. Such a member
  sends the asker's own token to a server, and passes the answer back. It never asks a third member, so nothing loops.
  The guard is unchanged: the mark is one that a server held after the token was drawn. So `spec/marks.pml`, in which any
  member may get the first server's mark, needs no new step.
- **Cost.** Four messages a tick while a query is overdue. A member of 0.4.0 passes nothing on.
- **Test.** `TestMemberGivesTheBoundsThoughItReachesNoServer` and `TestMemberCallsATenantUnknownThoughNoServerHearsIt`.
