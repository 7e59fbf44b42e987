# A member that reaches no server gives no bounds

Date: 2027-01-09. Found by an independent test of real processes. It is **open**, as known issue DD1.

- **How it showed.** One member was cut off from the servers alone. `GetMinTS` of a TiKV client that used that member timed
  out for 18 to 22 s. With 0.2.0 it took 0.9 s. Other callers went to another member within a second.
- **Cause.** A member no longer guesses the bounds without a server's mark, since the store may have gone back. It asks
  only the servers that it hears itself, and TiKV's client asks only one member.
- **The fix to try.** Let that member fetch the mark through another. That is a new exchange between members, which must not
  loop while no server runs, and must be added to `spec/marks.pml`.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestMemberGivesTheBoundsThoughItReachesNoServer` is expected to fail.
